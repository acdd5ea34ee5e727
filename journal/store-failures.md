# What a failed sync, a damaged log and a full disk may cost

A review of 0.2.0 found five ways in which the store counted bytes that it lacked, or could not recover.

## A put beside a failed sync

Puts to a segment share a descriptor, and Linux tells each descriptor of a failed write-back once. A put that landed while a sync
was running went on the next sync's list, although the failure had already taken its pages. That sync then succeeded.

A failed sync now empties the list, and a put that spans a failure fails. Holding puts out during a sync would also have worked, but
would stop a bulk link for the length of each sync.

The same shape was behind "bytes that were written have gone": a comparison or a sync recorded its range after the segment had been
removed. Ranges now name the incarnation of the file that they were written to. A lock over the whole comparison was rejected,
since cleaning would wait for it.

## A damaged log file

| Option for a damaged header | Verdict |
|---|---|
| Format 2, with a checksum and a second header | It needs a second reader for format 1, which would keep the fault |
| Take the epoch from the first record | It survives a flipped bit, but not a bad first sector, which holds both |
| **Find records by their shape when the two disagree** | No new format. It may replay older epochs, which is needless but harmless |

| Option for a bad sector | Verdict |
|---|---|
| Read the file again until it works, as before | It rewrote the folders every 2 s, and brought back deleted tenants |
| Remove the file after one replay | `EIO` can be a loose cable, and the record may be an only copy |
| **Keep it, erase what it has given, and probe only the bad blocks** | Nothing comes back twice, even after a restart. The file stays until the block reads, or an operator removes it |

## The ballast

The report blamed failed write-backs. There were five causes.

1. Admission asked whether the disk was full, and not whether the write would fit. So 60 MiB got in with 36 MiB free.
2. Every write-back could take ballast, and every failure gave up half of the rest. A retry every 2 s ended it.
3. An upload gave up ballast for its size before it was refused.
4. A commit that did not fit stayed in the buffer, and each later delete had to write it first.
5. What the log had acknowledged could be larger than the ballast, and the log's files are freed only after it is written.

For the last, a fixed ballast of 136 MiB would cover the worst case, and cost every small fleet that much for each host. It grows
with the largest backlog seen instead, so a host that is filled in the first second of its first burst is not covered. Writing
each segment back on its own would let deletes pass the backlog, but an owner counts only after its whole folder has been compared.

That was not enough. On ext4, with four tenants writing while another program filled the disk, deletes still failed for good in 2 runs
of 7, on a busy machine. A ballast of 12.6 MiB was gone by the time the other program stopped: each write-back gave up half, and that
program took all but the few hundred KiB that were needed. A write now gets only its own size and 256 KiB, and tries twice.

A volume could not be opened because that overwrites its holder's row, and a full disk refused every overwrite. Volumes' bookkeeping
may now add 512 KiB. The owner also used to report only the quota's room, so a program's writes were accepted and then waited for
good, with its deletes behind them.

Reporting half of the disk's room was not enough: a program that filled a 320 MiB btrfs disk still waited for good in 11 runs of 24. The free
space that btrfs shows fell by 15 to 25 MiB at a stroke, past the point at which accepted writes were taken. A program is now promised a
quarter of the room, and what it was promised may take another quarter of the reserve. Then none of 24 runs waited.

## EIO on btrfs

The review saw the healing test fail in 5 runs of 7. On a busy machine it passed 15 times of 15, so a cause was sought without Keelbox. After a file with one bad block was read
in steps of 10,020 bytes, 64 blocks around it failed, and so did a write that covered the bad block whole. With no earlier read, or
reads of 1 MiB, one block failed and the write worked. Read-ahead had cached the block in a unit of 256 KiB. The repair assumed 64 KiB
at most, and would have replaced good neighbours by zeros. A call that meets a bad block now drops the file's cache and tries once
more without read-ahead. The old code passed the fleet's test even with such a unit cached, as a failed write seems to evict it.
So it is not proven that this was the review's failure.
