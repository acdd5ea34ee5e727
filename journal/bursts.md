# A burst on a small host, and `SET` beside 0.5.0

## The problem

[At `9727ebfc`](figures-0.6.0.md), `small-hosts` had a p99 of 51 to 78 ms, and `set` was 4 to 15% slower than 0.5.0. [Bursts filled the committer's core.](host-cost.md)

## The method

One release build had a switch for each change. It ran on a quiet 32-core virtual machine, with loads of 6 s, or 2 million `SET`s. **Each figure is one run,** and runs of one setting differed by 2 ms and 7%.
"Off" has the first six changes below switched off, and "on" has them on. Two smaller changes had no switch and were not timed: the shares' counters have cache lines of their own, and a poll no longer clones its tenant's share.

| Change | By itself | Kept |
|---|---|---|
| A tick of 16 tenants or more is sealed and signed on up to three threads | Commits that waited over 4 ms to be sealed: 1.3 and 1.7% without it, 0.2 and 0.3% with. p99 46.0 and 44.2, then 41.7 and 43.7 | Yes |
| A sweep's steps start at 32 lifetimes, and grow to 256 | With 256 from the start, 1.0% waited so, and the p99 was 47.8 | Yes |
| Hands are called one at a time, and so are runners | At the peak, 3.6 switches a write with all off, and 3.3 with all on. Switching the runners' part off gave 3.4 | Yes |
| A long hurried batch goes to its link's task | Not timed apart. Such writes were a twelfth of the committer's profile on a busy machine | Yes |
| A blind write checks for lifetimes only as it is applied | Not timed apart | Yes |
| [A seal warms the tail's index in short holds of the lock](warm-tail.patch) | `SET` waited a mean of 9.7 and 10.7 ms with it, and 9.6 without. A commit took over 1 ms longer to be sealed | No |
| Every thread spins briefly at a tenant's lock | `SET` took 14.7 µs, against 15.2 and 16.0. Four times as long a spin cost `SET EX` 12% | Yes |
| Each of the crew's tasks has a whole budget of tokio's | No gain: see below | Yes, since no task should be cut off by another's work |
| A patience of 1 ms, or 1.5 ms with fewer looks at the sockets | 1 to 5% less at the peak. With the second, `SET` waited 11.3 ms | No |
| A ninth hand, longer runs of a runner, twice the time to seal, or a third helper | Nothing above the noise | No |
| Huge pages for the heap, on a busy machine | 3% less at the peak and 8% at 10,000 writes a second, for 25 to 40 MiB. Nothing for `SET` | No |

| | Off | On | Aim |
|---|---|---|---|
| `small-hosts`: p99 | 44.3; 43.7 | 41.7; 43.7 | 40 |
| `peak`: a host's µs, with three fleets side by side while the machine lost processor time | 499; 526 | 473; 511 | 400 |

**Both aims are still missed.** The wait to be sealed is gone, and the tail has fallen little. A burst's 30,000 writes a second, at the 110 to 130 µs that they cost in large batches, need nearly all four cores.

## Sealing in parallel

Several committers would each have sent the witnesses a message. So there is still one, which shares out only what needs none of its state: closing a commit, encrypting it, and signing its anchor. Helpers take those jobs from one list.
The committer takes the results in order, and does any job that no helper has begun. The simulator has no crew, and so runs the same code on one thread.

An anchor is now signed before it is known whether it may ride. The pipeline keeps it as a `Signed`, which nothing else can open, and uses it only where it would have signed the same bytes. So no rule changes.

## Wrong guesses

**That a commit between `01576056` and `9727ebfc` slowed `SET`.** One of them had a hand's tasks share a budget, which can send a connection to the back of the queue halfway through a request. That fitted a longer tail well, and is not the cause.

| 2 million `SET`s | Mean, ms | p99 | µs |
|---|---|---|---|
| 0.5.0 | 9.3; 9.3 | 14.0; 13.8 | 15.7; 16.0 |
| A shared budget | 9.6; 9.6 | 14.9; 15.3 | 15.5; 15.9 |
| A budget each | 10.0; 9.9 | 15.2; 17.2 | 16.0; 16.3 |
| The same with the first five changes | 9.6 | 14.8 | 15.9 |

The runs that were level had 2 million requests, and the slow ones 4 million. Cleaning begins at about 2 million, in both releases. So the likeliest cause is [the new sweeps or their brake](region-churn.md).
That is not proved. No writer was held in 4 million `SET`s on a busy machine, but that ran at a seventh of the rate.

## What is left

- **`SET EX` is bound by its tenant's lock,** which it holds for about 16 of its 50 µs. Half of that is [the second write](expiry.md), which stores the deadline. Asking for the time first would save it, at the price of a second trip. Nothing was changed.
- **The disk's extra bytes are probably the cargo.** `small-hosts` writes 2.6 more for each byte than 0.5.0 did, and each of three witnesses on that disk now keeps the commit. By Linux's count of dirtied pages, the replicas went from 6.7 to 12.0, and the hosts from 23.5 to 13.8.
