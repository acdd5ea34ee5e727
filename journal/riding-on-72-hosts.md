# Riding on 72 hosts

## The question

On one machine, riding takes 18 hosts' p99 from about 58 ms to 47. But there [cargo doubles a replica's wait](flat-witness.md) under 72 stand-ins, and its three replicas share one disk.
72 real hosts need about 55 cores, so one machine cannot say:

1. Does the gain hold when a group hears 72 hosts, and each replica has a disk of its own?
2. Do two groups of 36, which a new fleet now gets, do better?
3. Is any answer wrong when a replica and a host are killed under that load?
