# One committer for each host

## The problem

Each tenant had a task, a sync and several messages for every commit, rationed by constants that were fitted to one disk. With three
copies, three hosts on one disk had a p99 of 173 ms at 10,000 writes/s each, and at 33,000 they collapsed. On bare files, one log for each
host took 50,000 writes/s at 1.2 ms, where a sync for each tenant took 660 ms. So the cause was the design, and not the constants.

## What was built

`06f19fe`. One task takes every tenant's writes from memory to the ledger. A turn takes whatever arrived during the last, and ends with
one append to [the log](host-log.md), one message to each mirror concerned and one to each ledger group. The rules are pure machines in
`keelbox-commit`: an anchor needs a proof of durability, and a reply a proof of publication. The model of [the two-holder rule](two-holders.md)
drives those machines. It was written just after them, and not before as had been planned.

All figures here are single runs of 6 to 8 s on an idle 32-core machine, with the ledger 30 ms away, as p50/p99 in ms. They chose between
designs. docs/performance.md has the current figures, from repeated runs.

| Three hosts, three copies, writes/s on each | On one disk | In memory, with no disk |
|---|---|---|
| 1,200, and as many reads | 33.9/35.8 | 32.0/33.2 |
| 10,000 | 35.2/43.6 | 32.3/34.3 |
| 33,000 | 41.2/82.1 | 33.7/40.6 |
| 100,000 | 82.6/168.8 | |

The right column meets or nears the bars, so what is left is the one disk that three hosts and three replicas share. It takes 8.6 to 13
times the users' bytes: three copies, each written twice, in whole pages.

## Options tried

| Option | Result | Outcome |
|---|---|---|
| A limit on the turns whose syncs are under way, to make batches larger (`0fa399c`) | With a limit of 1 or 2, the p99 was 38.8 or 36.9 at the peak, 43.3 or 43.0 at 10,000, and 66.4 or 70.7 at 33,000. With 2 ms syncs it was 42.5, against 41.4. It used 2.2 cores for 2.7 at 10,000 | Deleted in `3dcae41`: it cost the peak, which is the main job, 1 to 3 ms |
| One commit under way for each tenant | 35.6/50.2 at 10,000, and 40.7/57.4 at 33,000 | Not kept: better only past the disk's limit |
| One worker thread, or two | 1.02 or 1.27 cores at the peak, and a p99 of 41.6 or 38.9 | `--threads` stays the operator's choice |
| Hedging, against sending to both mirrors (`9df9e00`) | See [the fleet](fleet-scale.md#the-log-and-the-committer-at-fleet-size) | Deleted in `3dcae41` |
| A few committers, each with a share of the tenants | **Not built** | It is the next thing to try for one copy at 100,000 writes/s and more |

## What went wrong

- **The committer starved its own ledger link.** With one copy the p99 was 244 ms at 100,000 writes/s and 369 ms at 250,000, and 79 to 166 ms
  of that was the wait for publication. A turn that always had work never yielded. It now does. That cause was inferred from the stages' times.
- **The processor's time did not halve.** A host used 1.22 cores at the peak, against 1.0 to 1.5 before. The profile is flat, and half of it is
  the kernel waking threads: at 1,200 writes/s a turn holds one or two writes, so nothing is shared. The same load took 0.42 cores on a busy
  machine, where wake-ups merge. The guess that batching would halve it was wrong at this rate.
- **A queue with no bound.** Two mirrors let an owner go on sealing while its own log hung. [The review](review-of-the-write-path.md) found it.

## Overload

Three hosts on two cores each were offered 150,000 writes/s each. They acknowledged 444,000 a second in all, with no `UNKNOWN` and no failover.
The excess waited in the clients' sockets, for up to 5 s, and the generator's own time-out of 1 s closed the connections of 1.3% of the writes.
The p99 was back near 50 ms about a second after the backlog had gone. That load was barely over the hosts' best, so the bar of 80% at several
times the best rate has not been shown. Nothing sheds the busiest tenant first: each tenant is held back by [its share](shares.md).
