# A witness keeps its second sync, and gives each append a lane

## The problem

A witness syncs a frame, and then a note of how far its frames are durable ([B802](bugs/B802-damaged-frames-passed-for-a-power-cut.md)). On a cloud volume, whose writes take 0.9 or 2 ms, that should add 2 or 4 ms to a write.
It added 9 and 29, and on a busy machine the ledger collapsed ([B1851](bugs/B1851-a-slow-disk-queued-the-notes.md)). The aims were a p99 of 40 ms and 44 ms.

No benchmark showed it, since `slow-disk` delays syncs in a shim, where they overlap freely. `scripts/bench ledger-disks` now puts ext4 on a modelled volume under each node, so the kernel's own queues are there.

## Can one sync do?

An earlier trial wrote each frame to two files, synced both at once, and dropped the note. `checks/model/src/frames.rs` holds that against the note. It has overlapping appends, a power cut at any step, and one fault.

| Design | A plain power cut | One file is put back | One flush is lost |
|---|---|---|---|
| No note | Starts | **Silent loss** | Not searched |
| The note is synced with its frame | **Passes for damage** | | |
| The note does not wait for earlier frames | **Passes for damage** | | |
| Two files, one flush | Starts | Loses nothing | **Silent loss** |
| Frame, then note, as in 0.8.0 | Starts | **Silent loss** ([B1850](bugs/B1850-a-frame-behind-the-newest-went-unmissed.md)) | Not searched |
| The same, and a start looks for every noted frame | Starts | Noticed | Noticed |

The cause is general. If one flush makes a frame count, then a disk that has lost that flush is the very disk that a power cut just before it would have left. A start must treat the two alike, and a power cut may not need an operator.
So whatever notices one lost flush needs two in a row, and the note stays. No design notices the loss of both a frame and its note.

## The options

Each figure is the p99 in ms of three runs of 10 s at the peak, with lifetimes and as many reads, on three hosts. Two fleets ran at once, on 16 cores each of a machine that did nothing else. No request failed.
The volume allows 3,000 operations a second. [The patch](witness-lanes-trials.patch) has the switches.

| Option | NVMe | Writes of 0.9 ms | Writes of 2 ms | A replica's writes a second, at 0.9 ms |
|---|---|---|---|---|
| 0.8.0 | 36.7, 36.6, 36.6 | 45.5, 45.0, 45.4 | 63.2, 67.4, 65.1 | 1,620 |
| At most five appends until they count, and at least 1 ms apart while one syncs | 36.5, 36.3, 37.2 | 42.1, 42.0, 43.4 | 49.6, 50.5, 50.2 | 1,460 |
| That, with a file of frames for each | 36.4, 36.5, 36.4 | 41.0, 40.7, 41.2 | 49.6, 49.1, 49.5 | 1,650 |
| That, with a note for each instead | 36.4, 36.3, 36.4 | 40.2, 40.0, 40.2 | 45.6, 45.2, 45.7 | 1,620 |
| **Both: lanes** | 36.5, 36.5, 36.6 | **39.1, 38.7, 38.7** | **41.5, 41.3, 41.6** | 1,770 |
| Lanes, a quarter of a sync apart as before | 36.5, 36.4, 36.5 | 38.7, 38.5, 38.4 | 41.5, 41.2, 41.4 | 2,260 |
| One append at a time | 36.8, 36.7, 37.5 | 40.7, 40.8, 42.0 | 44.9, 45.1, 45.4 | 660 |
| Lanes with no note, which is unsafe, and bounds any design with one sync | 35.9, 35.6, 35.8 | 37.5, 37.2, 37.1 | 38.6, 38.6, 39.0 | 920 |

## The choice

Lanes. They are within 0.5 and 1 ms of the floor for two syncs, which is the figure on NVMe and twice a write's time. The second sync costs 0.7, 1.6 and 2.8 ms, and that is the price of noticing a lost flush.

Appends that are closer together gain 0.3 ms at most, and take three quarters of the volume's operations with only three hosts. With more hosts they would probably meet its limit. At 1 ms apart, a slow volume gets about 2,000 writes a second at most, however many hosts there are.

Level 8 reads only one note, so until `upgrade finish` there is one lane. That is the row for one append at a time, and needs no code of its own.

## Wrong guesses

- That overlapping is always a gain. Appends that overlap on shared files were **worse than none at all**: 50 ms against 45, with twice the disk's operations.
- That the note was the whole of it. With a note for each append, the frames' one file still cost 4 ms. The likely cause is that a sync waits for every page of its file that is being written, even for those that a later sync began.
- That frames should be aligned to pages. It was not built: it would leave the wait above, unless each sync named its range, and Linux may cache a file in units of many pages. Separate files need neither, and a start already merged its files by the frames' numbers.
- That the rig would show the collapse to 900 ms. On 16 quiet cores 0.8.0 reaches only 67, and on a machine with a load of 100 it had 265 in one short run. Why a shortage of cores makes it so much worse was not traced.

## What testing found

Two faults behind a failed write, which the model of frames does not have: [B1920](bugs/B1920-a-second-append-removed-a-witnesss-old-files.md) and [B1921](bugs/B1921-an-append-counted-without-its-note.md).

The same reader found one more gap, which 0.8.0 has too: [B1924](bugs/B1924-a-frame-outlasted-the-rows-that-it-relied-on.md). A second reader found its sibling, [B1925](bugs/B1925-a-row-left-its-lap-with-a-torn-append.md). The model has no laps and no failed writes, and so could show none of the four.
