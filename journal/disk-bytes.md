# Disk bytes, bulk loads and a full host

Runs on a busy machine are labelled so. Their byte counts and memory hold, and their times do not.

## Where an overwrite's bytes go

1,200 random overwrites a second in a 2 GB tenant had been counted at 22,000 bytes each, against a bar of 7,500. That count was over two minutes, and
probably of a device that the three ledger replicas shared. `compare-builds --cases overwrites` gives the host a loop device of its own, with ext4 and its journal.

| Run | Bytes for each | By tenths of the run |
|---|---|---|
| `0077aec`, 5 minutes, busy machine | 6,014 | 12,686, then 4,157 to 6,887 |
| With the changes below, 10 minutes, busy machine | 6,367 | 12,586, then 4,952 to 6,344 |

So the bar was met by counting the host alone, and not by writing less.

The first tenth holds a debt of the load. A load lets its run grow to the size that suits its large tails, 164 MB here. The first short tail begins a new run
above it, and the old one is pushed down to a twelfth of the base: 287 MB in one chore. Those entries had to go down some day, so it was left alone.

No round of cleaning values falls in ten minutes: the overwrites leave about 240 MB dead, and a round begins some 500 MB later than the load ends. By arithmetic
a round moves about 3.3 GB for each 2.8 million overwrites, which would add 1,200 bytes to each in the long run.

Most of the rest is the log's page. Each commit of about 450 bytes is a sync of 4 KiB, so the figure follows the number of commits, and a quicker machine has more.

| Option | Verdict |
|---|---|
| Direct writes of 512-byte sectors | Not built. The counter would fall, and a flash disk would write its page all the same |
| Wait to gather commits | Not built. At this rate a wait of 1 ms saves about half of the pages, and costs every write half a millisecond |
| Skip to the next page when a record would straddle two | Not built. It saves about 450 bytes, and a replay would count each gap as damage |

## A byte is written eight times

One holder of three, on a loop device with ext4's journal, over 10 s on a busy machine. Figures are MB/s, and the journal's are estimated from its count of commits.

| Writes/s a host | Values, all hosts | The device | The log's records | Commits in folders | ext4's journal | The rest: partial pages, chores |
|---|---|---|---|---|---|---|
| 1,200 | 2.6 | 16.3 | 3.6 | 3.1 | 4.7 | 4.9 |
| 20,000 | 44.2 | 123.9 | 45.2 | 46.3 | 14.6 | 17.8 |

So under load three quarters are the two copies that the design needs, and no tuning gets far below 2.1 for a holder. **This was not improved.**

| Option | Verdict |
|---|---|
| Let smaller commits skip the log | A folder's sync cost 26 to 35 KB of journal, and a page. The present limit of 64 KiB is near the break-even |
| Sync the folders in bursts, to share journal commits | At most 12% under load, and nothing without a journal. Not built |
| The third holder skips the log, and counts only when its folder is synced | About a seventh less. A commit would wait for the slower of two disks, and not the second of three. Not built |
| Keep a quiet tenant's commits in the log until they are folded | Halves the bytes, but a tenant's folder would no longer be a copy of it. Not built |

## An even load

Writers are held so that the next tail grows in step with the chore. The chore was expected to take as many steps as the last one. A trace of a 2 GB load showed
chores of 1,381, 429, 386 and 1,158 steps in a row, as the tree began its first run. A chore that runs long finds the tail at its limit, and writers stand still.

- The plan is now the longest of the last few chores, and at least what rewriting the tail's level needs. Planning too many steps costs little.
- A chore that is past its plan, with writers waiting, leaves pushing and cleaning to the next. Each plan may be an eighth longer, so the debt is paid.
- A pressed chore synced every 4 MiB between its steps. The sync now runs beside them.

`pace.rs` counts time in steps. Its slowest stretch was 45% of the mean before, and is over half now. A load from empty, and one of overwrites, passed before as well.

| 2 GB of 100 B records | Records/s | Slowest second | Peak memory |
|---|---|---|---|
| `0077aec`, idle machine | 252,000 | 0 | 576 MiB |
| `0077aec` with a trace, in memory, busy machine | 303,000 | 204,000 | 552 MiB |
| `0077aec`, on a loop device in memory, busy machine | 219,000 | 46,000 | 582 MiB |
| With the changes, the same | 229,000 | 116,000 | 519 MiB |

The second of 0 came at about 15 million records, in a run with no trace, so its cause is not proven.

## Memory

A host loading 133 tenants had peaked at 1,165 MiB, against a cap of 1,024. The gauges explained only part: with 131 MiB of cache, 254 of tails, 14 of buffers
and 116 of shares, the process had 843. These are peaks of a 9 GB load in memory, one run each, on a busy machine:

| The allocator | Peak, MiB |
|---|---|
| Freed pages kept for 1 s, and threads cache blocks of up to 32 KiB, as before | 792, 764 |
| Threads cache blocks of up to 2 KiB | 722 |
| Freed pages kept for 0.2 s | 699 |
| Both | 633 |

Such a host has about 200 threads for blocking work. Each kept the nodes that it had last freed, and an idle thread never trims its cache. The settings are now 4 KiB and 0.25 s.
In two pairs of runs side by side they took 0.5 to 8% more processor time for small values, 2 to 5% more for 8 KiB, and 2 to 4% less for 512 KiB.
Two things were not counted at all. A node is just over 4 KiB and so takes 5, which the cache now charges. The folders' write buffers, up to 128 MiB, now count towards
the limit at which the tails hold writers. With all of this, a load of 10 GB peaked at 705 MiB.

## The full host's waits

The p99 of 208 ms was the generator's: it moved a table of millions of keys when it added one, with no warm-up. The table now grows by pages.

A wrong guess: that the kernel's read-ahead, 8 MiB on these machines, turns small reads and the scrub into large ones. With 10 GB, 1 GiB of page cache and that
setting, on a busy machine, the host read 31 to 40 MB/s with it and 32 without. On random keys it read 43 and 33.
