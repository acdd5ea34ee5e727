# The tail at 15,000 writes a second

## The problem

`small-hosts` at 15,000 writes a second had a p99 of 45 to 46 ms in [runs of 6 s](small-writes-beside-0.8.0.md), and of 48 to 82 in [later runs of 15 s](figures-0.9.0.md). Either the code had slowed, or the length mattered.
All figures here are of release builds on 32 quiet cores, with four for each host. No request failed.

## The trace

One build with frame pointers, which cost a host about 200 µs a write, ran for 40 s with its disks in memory. Its p99 was 153 ms.

| Seconds | 1 to 5 | 6 to 10 | 11 to 20 | 31 to 40 |
|---|---|---|---|---|
| Each second's p99, ms | 42 to 58 | 87 to 137 | 90 to 170 | 129 to 232 |
| A host's cores | 2.9 | 2.8 | 3.0 | 3.3 |

So the length mattered. In another run, the slowest 1% of writes spent 94 of their 140 ms **before the owner applied them**, and 31.5 on the ledger, as the typical write did. Chores took under a tenth of a core.

After about 5 s, values and leaves begin to leave the write buffers. A transaction then reads them with a flag that forbids waiting, and tmpfs refuses that flag. So each such read was a trip to another thread,
although the bytes were in memory. A connection makes those trips one after another, and each ends at the back of the queue for the processor. In a burst that queue is long, so a busy tenant's connection probably fell behind for that reason.
[The refusal was known](one-thread-for-a-busy-tenant.md#a-trap), but not that this case met it.

## The change

If the flag is refused and the file is on tmpfs, it is read without the flag. One build ran with the change off and on in turn, three times for 18 s.

| Disks | p50, ms | p99 | p99.9 | A host's µs a write |
|---|---|---|---|---|
| In memory, before | 34.0, 33.7, 33.8 | 112, 47.0, 47.3 | 150, 89, 74 | 180, 164, 166 |
| **In memory, after** | 33.9, 33.7, 33.8 | **42.1, 43.3, 42.3** | 49, 52, 51 | 171, 171, 163 |
| One real disk, which all six nodes shared | 36.1, 36.3, 36.4 | 51.1, 52.4, 53.6 | 108, 119, 139 | 181, 173, 183 |

The tail no longer grows within those 18 s. **But the aims of 39 ms and 120 µs are still missed, and a host on a real disk gains nothing:** its filesystem always took the flag. There the worst second of each run came
near its end, with 111 to 146 ms, which was not traced. The relayed case was not timed with the change.

## Where the processor time goes

These shares are from the build with frame pointers, before the change. A sample in assembly code can lose its callers, so the rows are a little low.

| Part | Direct, at 15,000 | Relayed, at 10,000 |
|---|---|---|
| Clients' connections, and the far ends of tunnels | 36% | 37% |
| Of that, the transactions | 12% | 10% |
| The committers | 20% | 13% |
| Of that, sending to the witnesses | 5% | 3% |
| Links between hosts, with mirroring | 9% | 7% |
| Writing to sockets, in all of those | 12% | 13% |
| Waking and sleeping on futexes | 6% | 5% |

No function but the kernel's wake-ups and `memmove` has over 3% by itself. Mirroring for nothing would save under a tenth, and the aim needs three tenths. So neither cheaper mirroring nor a shorter way through the committer was built.

One small waste is left. The host's log encodes a tenant's sealed key byte by byte, twice for each record. That was up to 1.4% of a host in one profile. All three rows above had it mended, but it was not timed by itself, and so is not kept.

## `ZADD` and `SET EX`

One optimised build without the last link was profiled once on a busy machine, with the clients of `command-rates`. Nothing was changed.

| | A host's µs | Bytes in commits | The command itself | What else stands out |
|---|---|---|---|---|
| `ZADD` | 44 | 1,281 | 29%: a third to find the rank, a quarter to rewrite the nodes, and a sixth to look for the member | Folds take 14%, half of it to sort keys that share a long prefix |
| `SET EX` | 35 | 442 | 11% | Storing when lifetimes began takes 16%, two thirds of it in the scan of `Due` |

A `ZADD` holds its tenant for about 15 µs, and 0.7 of Valkey's rate would allow 10. No function in it has over 2.2% of the host.

## The refill's four failures

[One refill of three](figures-0.9.0.md#a-full-cell-loses-a-host) had four failed requests, and a p99 of 100 ms. Two more ran side by side with 2 GB for 36 s, and had p99s of 39.3 and 39.6 with no failure.
Their worst seconds, of 47 ms, came as the tenants were handed back to the refilled host. That began after 8 s, so with 5 GB it would fall at the end of a load of 20 s, and only some runs would see it.

A tenth of that load's writes are objects, and [a move failed the uploads that were under way](bugs/B71-a-change-of-mirrors-voids-uploads.md#short-uploads-in-090). That is the likely cause, and is mended.
It is not proved, since one of these two runs lacked the fix and still had no failure. The case now prints its failures by kind.

## Wrong guesses

- That the newer counters and checks had slowed a write. A host's time for one is as it was.
- That folds made the later seconds slow.
