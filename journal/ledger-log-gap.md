# A gap between two files of the ledger's log, and a simulator that could not see it

## The problem

On a slow disk up to five syncs of the log overlap. So file N+1 could be durable before the last frame of file N. A short
frame has zeros written ahead of it, which made the tear visible. A frame over 16 KiB has none, so N ended cleanly one
frame early. Opening took it for whole, met an index that did not follow on, took that for an installed snapshot, and
cleared the log: 408 acknowledged entries, none left.

The simulator ran every blocking job whole, in no simulated time. No sync was ever slow, so none ever overlapped.

## Closing the gap

None of the options differs in speed but the second, so they were weighed by argument.

| Option | Verdict |
|---|---|
| A file that is not the last must have reached the size at which files are closed | That size is a setting. Raising it would make every replica drop its log at once |
| Make N durable before N+1 is created | It stops new gaps, at one slow sync for each file. It does nothing for a disk that already has a gap, or for a file cut short by damage |
| Stop at an index that skips entries which the snapshot does not cover | It works on format 1, so it stays. It misses a lost frame that truncated the log and refilled it to the same index |
| **Each file names the length of the one before** | It catches any lost frame, whatever it held. It costs a few bytes a file |

## Siblings

- **Opening made only the last file durable.** After a kill or a failed sync, the last frame of N is readable and may never
  reach the disk. The replica started, acknowledged more in N+1, and a later power cut tore N. Opening now rewrites the last
  five frames, in whichever files they lie, since no more can have been under way. That is also less to write than the whole
  last file, up to 8 MiB.
- **A full btrfs disk refuses even that rewrite,** since it copies on write. The log never opened, so the replica never asked
  its peers which volumes had expired. It now opens as a log that has already failed: it reports, and acknowledges nothing.
- **One EIO failed the open for good.** A bad block is now damage, like a bad checksum. The log is cut before the block, as
  truncating inside it would have to read it.

## Interleaving jobs on one thread

| Option | Verdict |
|---|---|
| A thread or a coroutine for each job, suspended at any disk call | A job that is suspended with a lock held blocks the only running thread, and nothing says which calls those are |
| Split an append into a job that writes and one that syncs | Production would pay a change of thread on every sync |
| **A job is a future, with named points between its steps** | Production runs it to the end on one blocking thread. The simulator pauses at each point, and the compiler refuses a lock held across one |

Both logs now run that way. Other jobs still run whole.

A seeded test kills a log between any two steps, with failed syncs and power cuts. It fails if either the gap checks or the
rewrite of earlier files is taken out. Its first failure was the test disk's own: a failed sync dropped another descriptor's
bytes and told only one of them. Linux tells every descriptor that was open, and the memory disk now does too.
