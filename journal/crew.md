# One thread until the load needs more

## The problem

At the peak with reads, a host spent about 1,000 µs on a write. A profile put 31% of that in two kernel functions, `finish_task_switch` and the unlock
at the end of a wake-up. Its threads slept 11 times for each write. The same build with `--threads 1` took 722 µs and 6.4 wake-ups, and its median was 0.6 ms
lower. Tokio wakes a second worker whenever two tasks are ready, and that one wakes a third. But a host must still spread over 8 cores under load.

## The options

All figures are from idle 32-core virtual machines, with three hosts of 8 threads, in single runs of 6 to 8 s. Each row is set beside tokio alone on the same
machine. Tokio's own figure was 818 to 1,031 µs from one machine to the next, so a gain under a tenth proves little.

| Option | At the peak | At 10,000 writes/s, p50/p99 |
|---|---|---|
| Tokio with two workers | 951 µs against 1,031 | |
| One queue, whose hands are tasks of tokio's ([the patch](crew-in-tokio.patch)) | 950 against 1,031; 10.2 wake-ups against 11.1 | 38.0/48.0 against 37.1/46.8 |
| A first hand with a thread and a reactor of its own. Patience 250 µs, and a poll of 500 is long | 861 against 818 | 37.9/47.8 against 36.9/45.8 |
| The same with 500 and 1,000, and the two changes below | **683 against 818; 7.0 wake-ups against 11.2**. One thread: 649 and 6.2 | |
| No long tasks; the first hand stops work above half a core ([the patch](crew-pressed.patch)) | The mix: 1.50 cores against 1.23 and 1.28 | 37.0/45.3 against 36.8/44.7 |
| The same above three quarters of a core | 1.17 and 1.14 cores | 36.5/43.8 against the same |
| The fourth row, with a patience of 50 µs above a core and a half (`e7ee567`) | 755 against 828, each the least of three | p99 64 and 98, against 47 and 49. `GET` flat out was 23% slower |
| **The same, and the first hand stops work above a core and a half** (`17361eb`) | 762 to 846 | p99 54.0 and 54.5, on another machine. `GET` as in release 0.3.0 |

The first queue gained little because a sync's end still woke two workers, and the worker in `epoll` was seldom the one at work. A patience of 250 µs
gained nothing because a tick's work on cold caches takes longer than that.

**It is a trade.** The crew saves a tenth to a sixth of the processor at the peak, and the wait there is the same. At 10,000 writes a second its p99 is about 6 ms
worse than tokio's, for a cause that was not found. It is kept for hosts that run at the peak and share their cores.

Considered and not built: holding tokio's spare workers in a blocking task or in its hook for parking. The first can strand a task that has yielded on
that worker, and the second counts as a searching worker, which stops all wake-ups.

## Taking turns at the reactor

The cause of that trade was found later: under load, every request woke the first hand, which then woke another. [The host's cost](host-cost.md) has the method, and says why only the counts hold.

| At 10,000 writes a second, with reads, on four cores | Switches a write, in three runs |
|---|---|
| The first hand stops work under load | 1.55; 1.57; 1.04 |
| The same, with a patience of 300 µs there | 1.11; 1.31; 1.28 |
| It never stops work | 0.82; 0.86; 0.80 |
| The same, with a patience of 200 µs and long polls from 300 | 1.21; 1.11; 1.22 |

A first hand that never stops is what had cost `GET` 23%, since only it could look at the sockets. But a single-threaded runtime can be driven by any thread, one at a time. So the reactor now belongs to no hand.
One that runs out of work watches, and runs what it hears. Busy hands look every 100 µs. The first hand and the measure of load are both gone, and patience halves with each hand at work.

The first form let any idle hand watch. It had as few switches, 0.9, and was no cheaper: the work wandered over all five threads, and the busiest did a quarter of it. A hand now leaves the watch to an earlier one that
is nearly free, and the busiest does a third to a half.

On a quiet machine that took the p99 of `small-hosts` from 54 to 61 ms down to 50 to 58, and cost 5 to 10% more at the peak. The old crew is `crates/machine/src/crew` at `6d767480`.

## Two smaller changes

**Regions look for chores on one beat.** Each had slept 50 ms from its own last anchor, which is hundreds of timers a second. By itself this took 950 µs to 885 in one
run, and 861 to 897 in another: no proven gain.

**A busy host syncs its folders behind every fourth file of the log.** On virtual machines where four hosts share a disk, a trial that synced them every 16 s took 0.5 ms off the
wait to be durable and 1.5 ms off the median. An owner's folder must still hold its data within seconds, so it is written every 2 s and synced every 8.

| On one machine with a quick disk | Before | After |
|---|---|---|
| Syncs for each write | 1.20 | 1.05 |
| Writing folders back, in a host's profile | 4.5%, on a busy machine | 1.5% |
| The mix, with the beat too: p50/p99 and cores | 34.1/36.5, 1.24; 34.4/37.5, 1.28 | 34.2/36.5, 1.23; 34.3/37.9, 1.28 |

So it shows nothing on this disk, and its disk bytes did not fall in 8 s, which the log spends growing to five files. It is off on a disk with little room: the
reserve follows the largest backlog, and never shrinks. One `syncfs` was not tried, since it also waits for everyone else's dirty pages.

## Lookups outside the tenant's lock: no gain

Half of the time that `HSET` held its tenant's lock was spent in the tree, which never changes. [A patch](early-lookups.patch) let a transaction that would wait
for the lock search the tree meanwhile. `HSET` ran at 102,171 a second with it and 102,145 without, and `SET ... EX` at 55,675 and 57,654. The run without it also
had no crew. It was dropped.

## What is left

Of a host's profile at the peak, the log's appends take 19%, the committer 17%, the clients' connections 13% and the pair links 11%, each with its system calls.
About a third is the runtime and its sleeps. `malloc` itself is under 1%, so the 96 allocations were left alone. A small S3 `PUT` has a flat profile: its MD5 is 4%, its
signature 6% and its transaction 10%. The relay that delays the ledger, and the timer that the tick makes anew each time (under 1%), were not changed.
