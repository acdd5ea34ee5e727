# Riding on 72 hosts

## The question

On one machine, riding takes 18 hosts' p99 from about 58 ms to 47. But there [cargo doubles a replica's wait](flat-witness.md) under 72 stand-ins, and its three replicas share one disk.
72 real hosts need about 55 cores, so one machine cannot say:

1. Does the gain hold when a group hears 72 hosts, and each replica has a disk of its own?
2. Do two groups of 36, which a new fleet now gets, do better?
3. Is any answer wrong when a replica and a host are killed under that load?

## The runs

There were 21 virtual machines of 8 cores: one for each replica, and 18 with four hosts of `--threads 2` and their load. The ledger was 30 ms away, over a tunnel in user space. The 9,600 tenants had three copies
and took 86,400 writes a second, with as many reads, and lifetimes on half the keys. Each figure is one run of 30 s, and the builds ran in turn. With two groups, both were on the same three replicas.

**The machines were noisy.** Each host's machine lost 0.7 to 1.2 cores to its neighbours, and the load generator's own lag had a p99 of 3 to 8 ms, which the waits include.

| Build | Groups | p50 | p99 | A bare echo's p50 | Its p99 | A replica's cores | Packets for a write |
|---|---|---|---|---|---|---|---|
| `f171d34` | 1 | 41.1; 44.7; 41.2 | 88.7; 83.8; 102.8 | 30.8; 31.5; 30.8 | 43.7; 43.6; 42.7 | 0.92 to 0.98 | 1.9 to 2.2 |
| `605eb053` | 1 | 38.2; 37.2; 38.4 | 67.7; 103.0; 65.3 | 32.7; 30.9; 31.0 | 43.4; 46.7; 40.4 | 0.86 to 0.89 | 1.7 |
| `605eb053` | 2 | 39.8; 38.3; 40.3 | 64.7; 75.0; 67.9 | 32.4; 32.2; 31.9 | 42.6; 46.8; 42.4 | 1.15 to 1.18 | 1.7 to 2.0 |

No request failed, and none of 5.8 million answers in each run was wrong.

## The answers

1. **The gain holds, and is not enough.** The median is 5.5 to 7.4 ms over the echo's, where it was 10 to 13. The p99 is 24, 56 and 25 over it, where it was 45, 40 and 60. The aims are 5 and 10. The run of 103 ms
   lost the most processor time of all.
2. **A second group on the same machines gains nothing.** The guess was that a shorter gap would take 1 to 2 ms off the median. It rose by as much. A host's mean wait for its tick hardly moved, from 2.5 ms to 2.2 to 2.6,
   so the gap was not the limit. A replica's mean sync of its log took 3 to 5.5 ms here, and two groups share that disk. Groups on machines of their own were not tried.
3. **Nothing was wrong.** In a tenth run, with two groups, a replica and a host were killed after 10 s, and started 10 s later. None of 5.8 million answers was wrong, 138 requests lost their connection, and the
   longest outage was 726 ms. That run's median was 46.4 ms and its p99 108.

A host spent 441 to 487 µs on a write and its read, where it had spent 478 to 495. So the third that riding saves on an idle machine is nearly absent on a busy one, whose batches were already long.
The tail still follows how busy the hosts' machines are, which makes the host's cost the next thing to cut.
