# One budget for a disk

## The problem

On a modelled cloud volume, of 3,000 operations and 125 MB a second, a refill took the peak's p99 to seconds, and requests failed. Refills were paced at 260 MB/s whatever the disk could do.
Chores rested for 2 ms, the scrub took a tenth of the time, and reads were limited only for each tenant. None of them knew of the others.

## Options

| Option | Verdict |
|---|---|
| A flag for the disk's rates | Not built. The default would be wrong for most disks, and a volume's credit changes its rates by the minute |
| Learn the two rates, and keep token buckets | Not built. The process sees calls, and not what the page cache, read-ahead and the journal make of them. A rate is also seen only while the disk is overloaded |
| `ioprio_set` | Not built. It needs the BFQ or deadline scheduler, and a cloud volume's queue lies beyond the kernel |
| A gate inside each `read_at` and `sync` | Not built. A chore would wait there with a folder's lock held, and so hold up a commit. The simulator could not run it either |
| **Limit the jobs under way, and cut the limit when something urgent is late** | Built |

A queue's delay is the work in it divided by the disk's rate. So a limit on work under way bounds the delay without knowing the rate, as TCP's window does.
The log has about 30 ms, since it runs beside the trip to the ledger, and its sync is two to four operations in a row. That is where its slack of 12 ms comes from. Neither slack was tuned.

## What each part gains

`scripts/bench host-lost --cell-size 5GB --seconds 20 --refill-seconds 20`, on a release build, three times. Three cells ran side by side on ten cores each, one for each column, with a switch that is not kept.
Each cell has the writes' p99 in ms, for the three runs. In the first run the machine's cores waited 108 s for their host, in the second 48, and in the third 9.

| | No budget | For background work | For requests too |
|---|---|---|---|
| The peak | 254 (1 failed), 75, 71 | 142, 89, 71 | 112, 86, 63 |
| With a host dead | 428, 71, 48 | 72, 59, 46 | 72, 59, 50 |
| During a refill | 4,444 (97 failed), 1,168 (1 failed), 1,483 | 102, 102, 95 | 93, 98, 85 |
| Its p50 | 612, 71, 63 | 39, 40, 38 | 40, 39, 38 |
| The refill's MB/s | 108, 105, 107 | 40, 51, 51 | 43, 47, 51 |

- **The background's depth is nearly the whole gain.** It costs the refill over half of its rate, while clients are at their peak.
- **The requests' depth gains 4 to 10 ms during a refill,** which is close to the noise. It matters when reads alone overload the disk. In the seeded test, with 4,000 reads a second, the log's p99 goes from over 300 ms to under 30.
- **The peak is no better, and the aims are missed:** 45 at the peak, and 60 during a refill. A threefold burst asks for about 3,900 reads a second. A connection's replies leave in order, so a write waits for the cold read before it, whatever goes first at the disk. Only fewer reads can mend that.

[A later trace](reads-beside-the-trip.md), of one smaller cell that had the machine to itself, met both aims.

A host that is dead is timed from the end of the load's warm-up, so its row leaves the failover itself out.

## Wrong guesses

- That late reads would be signal enough for the background. With eight reads under way the disk's queue is only 3 ms, so reads that queue in the budget never look late. Their wait for a turn now counts too.
- That a dead host would be the hard case, as in an earlier trial with a cell of 15 GB. In this smaller cell it is no worse than the peak. The hosts' cached pages may simply be warmer by then; that was not traced.

## What is left

- A mirror stores a chore's bytes at once, since it cannot tell them from an upload's.
- Backups and the archive's reads take no turns.
- A host that is short of processor time sees late calls too, and slows its background work to the floor.
