# What a restart reads

## The problem

A cold restart of a cell with 3 GB took 23 s on a cloud's volume of 3,000 operations and 125 MB a second, and grew with every byte that the last generation had written
([B2070](bugs/B2070-a-restart-read-the-whole-last-generation.md)). With a young generation it still made 3.3 reads for each file. With 3,333 small tenants a host it took 32 s.

Before a fence, every holder that answers does two things. It **examines** the last commit of each segment that it has not written itself, and it **searches** for commits past the head.
The owner also opens the version. After the fence, each copy is compared.

| Who read | What | It grew with |
|---|---|---|
| The search | Every commit of the head's generation | The bytes |
| The search, once it looked only at each segment's first commit | All the values before that commit, up to a MiB in a bulk load, and the first frame of every other segment | The files, and the size of commits |
| The examination | Both ends of each file | The files |
| Opening | The tail, and the roots | Nothing |
| A comparison | The note, and what that does not cover | The tenants |

A first trial had left 300 MB of 800 unexplained. The second row and the tail of a tenant that had just been loaded are what can read so much. That is by reading: the trial was not built again.

## Options

| Option | Verdict |
|---|---|
| Judge a segment by its first commit | The trial. It still reads values, and every file |
| Judge it by its last commit, found from the file's end | Built, as the fallback. A few small reads for each file |
| Put each segment's last stamp in the note | One read for a folder. But a note can be old or put back, and would then decide whether a fence cuts commits off |
| Examine after the fence | A tenant could be served without writes that the ledger has lost, until its turn came |
| The owner sends the holders its version's segments | It spares a mirror one read. It needs a new message, and the version open before the holders are asked. Not built |
| **Each holder reads the version's newest checkpoint** | Built. That lists every segment with its length, under the anchor's digest. A file that is no longer has nothing later, so one read does for all |

The checkpoint lies behind the tail, which for a very busy tenant is up to 256 MiB. So a holder walks back only while that has cost less than 64 KiB for each segment that it would spare, and then looks into those that are left.
The worst case is thus twice the fallback's.

No rule changed. The stamps past the head are read before the fence as before, and no copy counts until it has been compared.

## Figures

These are debug builds on a machine that was several times oversubscribed, one run each. The counts are one host's and are sound. The seconds are fair only where the volume was the limit.

One holder's reads before a fence, in the seeded test, whose segments have 128 KiB:

| The tenant | Before | With only the last commits | With the checkpoint |
|---|---|---|---|
| 2 MB in 17 files | 145 reads, 2.3 MB | 133 reads, 0.3 MB | 7 reads, 0.4 MB |
| Ten times the size | 1,490 reads, 22.5 MB | Not run | 8 reads, 0.1 MB |
| Ten times the age | 157 reads, 2.0 MB | Not run | 7 reads, 0.3 MB |

Cold restarts of three hosts on a cloud's volume, until every tenant is served. *After* includes [the longer log and tails](fewer-writes.md), but for the third row.

| The cell | Before | After |
|---|---|---|
| 1 GB, just loaded (`restarts`) | 8.3 s; 10,558 reads, 897 MB | 1.0 s; 1,496 reads, 64 MB |
| The same, restarted again | 1.5 s; 3,939 reads for 1,545 files | 0.6 s; 1,344 reads for 1,492 files |
| 1,111 small tenants a host, killed under load, with this change alone | 10.4 s; 20,573 reads, 6,929 writes | 8.4 s; 16,335 reads, 7,166 writes |
| The same | | 9.0 and 12.5 s; 12,800 reads, 6,254 and 7,313 writes |
| 2 GB, killed straight after the peak's load | After 4 minutes of it: 24.9 s; 31,972 reads, 2,734 MB | After 10 minutes: 6.9 s; 12,671 reads, 429 MB |
| 3,333 small tenants a host, killed under load | 32 s, in an earlier run with another rig | 24 s; 36,352 reads and 27,216 writes, of 728 and 770 MB |

A takeover of 133 tenants by two hosts with cold caches and no load took 0.2 and 0.35 s, and under 200 reads on each. It was not timed under load.

**The aim of 10 s is missed for 3,333 tenants.** That run came only a minute after the tenants were loaded, when many had no note yet, so their comparisons wrote them again. But each of a host's 10,000 copies
needs a read of its folder, one of its newest commit if it has other segments, and one of its note. That is already up to 10 s of this volume. Only a format with fewer files and folders gets well below it.

## What failed, and wrong guesses

- The benchmark's restart had evicted only the segments' pages, and so left every folder, inode and note in memory. It now mounts the volume afresh.
- Even that was not cold when another program's mount namespace kept the filesystem alive. One restart made 236 reads, which was too good. The benchmark now refuses to go on in that case.
- I expected a takeover to suffer from the search too. It does only if the lost owner was last heard within 2 s of a link to the ledger. Otherwise a takeover looks for no stamps, and a mirror has already accounted for all that it was sent.
  So its 3 s under load is the queue at the disk, and not the number of its reads.
- Most of what is left is comparisons, for which no tenant waits, so I made them give way to the boots. First they waited while any boot was reading, and then while a start was still examining folders ([the patch](comparisons-give-way.patch)).
  The first changed nothing: 24 s at the full size, against 23 without. With 1,111 tenants the second took 15.9 s to the first's 17.6, and still made 6,977 of its 8,026 writes before the last tenant was served. The boots were short of processors, so the disk had room for both.
  It may gain on a quiet machine, where it was not tried.
