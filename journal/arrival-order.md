# A burst in order of arrival

## The problem

At 10,000 writes a second on four cores, with every connection relayed, the p99 was 69 to 113 ms. A burst overloads the cores a little, and "least time first" laid the whole backlog on
the busiest tenants, while it served the small ones a request at a time. A trial that served a backlog's first 200 ms in order of arrival, in slices of 4 ms, had 47 to 50, in single runs of 4 to 6 s on a quiet machine.

That trial cannot ship. Whatever came in the first 200 ms stayed ahead of everything else, so one tenant's 1,000 connections could take 4 ms each. And each pause in a flood began a new 200 ms.

## The options

| Option | |
|---|---|
| The backlog's age alone | The trial. Open to short floods |
| One place in line for each tenant | Not built. A busy tenant's eight connections would wait eight rounds, which is the old fault |
| A credit alone, refilled with time | Not built. Thirty tenants that flood together each take too little to run out |
| **A credit that comes back only while nothing waits, and a limit of 8 ms on passing over the tenant with the least time** | Kept. The credit stops one tenant and any long flood. The limit bounds what many can do together |
| One poll of 4 ms, free of tokio's budget | The trial. A task that never calls `pause` would keep its thread for good |
| **A turn of several slices, with a yield between them** | Kept. No poll is longer than before, so the committer waits no longer |
| Merging the fair queue into the crew | Not built. The simulator and a host of one thread have no crew, so the runners would have to stay beside it |
| A fourth runner, and the committer first | Not taken. Each is timed by itself below |

The credit of 100 ms is by arithmetic: the busiest of 133 tenants has 18% of the load, which is about 80 ms in a burst at 15,000 writes a second. A sixteenth of the calm between two bursts gives that back.
The limit of 8 ms is a guess, from the trial's waits.

## What is known

These are `scripts/bench small-hosts small-hosts-relayed overload short-floods`, on 32 cores with the disks in memory. One release build had a switch for each option, and the old order is the new queue with a limit of 0 ms.
Each cell has a write's p99 in ms, in three runs of 5 or 6 s. The two `short-floods` ran side by side, and the rest alone. No request failed.
The first run of the first three rows lost 128 s of processor time in 109 s to other virtual machines, and says little. The other rounds lost 1 s or less.

| Case | Least time first | **Order of arrival** | With a fourth runner | With the committer first |
|---|---|---|---|---|
| 10,000 a second | 40.4, 43.6, 39.9 | 38.4, 40.5, 38.8 | | |
| 10,000, relayed | 159, 45.3, 48.0 | 42.6, 40.5, 40.3 | 52.8, 40.6, 41.1 | 45.7, 40.4, 41.2 |
| 15,000 | 129, 75.1, 85.6 | 123, 44.4, 45.9 | 67.6, 42.8, 42.9 | 44.2, 46.1, 45.4 |
| `overload`, the quiet tenants | 48.6, 49.1, 46.0 | 46.7, 42.9, 42.7 | | |
| `short-floods`, the quiet tenants | 41.7, 40.3, 40.0 | 43.3, 45.6, 44.2 | | |
| `short-floods`, the flooders | 81.9, 89.3, 70.7 | 48.9, 48.8, 50.0 | | |

So the order gains 30 to 40 ms at 15,000, and **costs quiet tenants about 4 ms beside short floods**. Processor time did not change. Under `overload` the others got 904,000 to 920,000 writes a second, against 837,000 to 872,000.
Putting the committer first gains nothing. A fourth runner gained about 2 ms at 15,000 in two runs, and was not tried beside a flood. Long turns were not timed by themselves, and `short-floods-of-one` was not run.

A seeded test in `processor/queue.rs` repeats floods of 50 to 190 ms by one tenant and by thirty.

## Interleavings

The simulator runs neither the crew nor several runners at once. Both now run under `shuttle`, in their crates' own tests. `loom` needs a second build with a flag of its own. Swapping the locks for shuttle's would have broken the tests
on real threads beside them, so the real locks stay, and each gives shuttle a chance to change threads first. That explores the order of critical sections, and not of atomics or weak memory. `spread` is not covered.
The clock is the real one, so a seed does not replay exactly.
