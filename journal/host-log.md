# One log for each host

## The problem

Each tenant's commit was a sync in its own folder. With three copies on one disk, 10,000 writes/s a host gave a p99 of 173 ms, and 33,000
collapsed. The mirrors already had a journal, but it wrote each tenant's file while it held the journal's lock, so one hung folder stopped it.

## What was built

`06f19fe`. A commit goes into its folder's write buffer, in memory, and into the log. Reads see the buffer. The folders are written and synced
behind the log, at an even pace, and a file of the log is used again once every folder has synced past its last chunk in it.

| Question | Options | Why one won |
|---|---|---|
| Where does a commit wait for its folder? | In the page cache, written at once and synced later; or in a buffer of our own | A write at once is a system call for each commit, and can hang. Worse, a failed sync loses pages silently, so the old journal had to keep files and read them back. A buffer that lets go only after a good sync needs neither |
| How does a read see it? | Write the buffer out first; or lay it over the file | Writing first is less code, but a host with a full disk could then neither boot nor give its bytes to a healer |
| When is a file of the log free? | At the next turn, as before; or when each folder's mark is synced | With marks, a hung folder keeps one or two files and nothing else waits |
| A new format? | A leaner record would save about 120 B a commit | At the peak each sync writes a whole page anyway. Keeping the journal's format means that an old journal is simply a log |

## Buffered against direct I/O

`scripts/benchmarks/log_syncs.py`, on bare preallocated files: a 4 KiB append and its sync, p50/p99 in ms, one run of 1.5 s each, on an idle
32-core virtual machine (ext4 with no journal). Six logs are what three hosts and three replicas put on one disk.

| Way | One log | Six logs |
|---|---|---|
| Buffered, and `stat` after each sync | 0.28/0.41 | 0.54/1.01 |
| **Buffered** | 0.17/0.30 | 0.43/0.82 |
| Direct | 0.17/0.35 | 0.37/0.76 |
| Direct, with `O_DSYNC` | 0.16/0.25 | 0.31/0.59 |

The surprise was the first row. The log looks at its file's name after each sync, to see whether a clone has taken it. Once a file's times have
been read, Linux stamps the next write afresh, and the next sync has an inode to write. `statx` without the times avoids that, and gave as much as
direct I/O would. In a fleet, leaving the check out took the wait for durability from 1.45 to 1.19 ms.

Direct I/O was measured on bare files only, and not built into the log. It would gain another 0.06 to 0.12 ms, and costs aligned records and a second
way of opening files, which some filesystems refuse.

## What the tests found

- **A clone's log.** Replay at start is not enough. A clone on the same disk writes a log of its own later, and dies; its twin then lacked the anchored
  version and refused the tenant. A host now looks for other processes' files each time before it says that it lacks bytes.
- **"One legal value for each byte" is false of the log.** The simulator and the hostile host put right bytes back by laying them over the disk, which
  destroyed a log file that had been used again since (seeds 185, 243 and 489). They now put log files back under new names, and so must an operator.
- **A hole that nobody noticed.** After a scrub had distrusted a rewound file, the next write-back made it long enough again. The owner's appends now
  count a fault when the file ends before them.
- **A fault that was none.** A replay can bring back a note that names a segment which has since been released. Its missing file was taken for a disk that
  had lost bytes, and a client was told `TRYAGAIN`. A file now counts as shrunk only if this process has looked at it before.
- **The limit of 64 damaged places** went. The search reads a window once and parses in place, so a false match costs a few instructions.

## The cost

Every small commit is written twice on each holder. A boot first replays up to a few seconds of the log: 0.2 s at the peak, and 0.5 to 0.7 s after a kill
at 10,000 to 100,000 writes/s, against 0.3 s before. The buffers hold up to 128 MiB.

A wrong guess: that the folders' syncs, 200 a second on each host, made the tail at the peak. Syncing them ten times less often changed nothing (39.2 ms
against 36.9, on a noisy machine).
