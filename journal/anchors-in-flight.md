# One anchor in flight, or many

## The problem

A write is acknowledged once its anchor is in the ledger, 30 ms away. If a tenant sends one anchor at a time, a write
that arrives just after one has left waits for that round trip and then its own. An average tenant writes 9 times
a second, so the guess was that this would touch few writes. But traffic is uneven: the busiest tenants make most
of the writes, and nearly always have an anchor under way.

## Both, measured

`2c98066` seals a commit only when the tenant has no anchor under way. `1fbbc5f` sends each anchor as soon as its
commit is durable, naming the hash of the one before. They ran in turn, three times each, on a quiet 32-core virtual
machine: `keelbox bench`, ledger 30 ms away, every answer checked. Times are in ms.

| Load | In flight | p50 of each run | p99 of each run |
|---|---|---|---|
| 3 hosts of 133 tenants, 1,200 writes/s each, one copy, 15 s | one | 40.4, 39.4, 39.4 | 68.5, 65.9, 66.4 |
| | many | 34.9, 33.6, 33.7 | 43.2, 36.0, 35.7 |
| The same with three copies on one disk, 10 s | one | 43.2, 41.9, 41.5 | 75.0, 71.9, 70.0 |
| | many | 35.7, 35.3, 35.4 | 46.1, 45.4, 43.7 |
| One tenant, 64 connections, 10,000 writes/s, one copy, 8 s | one | 53.0, 51.5, 51.9 | 71.0, 68.9, 70.1 |
| | many | 33.7, 33.7, 33.5 | 35.8, 36.3, 35.5 |

The machine was short of CPU during the first pair of runs. The least wait in any run was 31.7 ms.

Many won: one in flight puts the p99 at two round trips. It costs 30% more CPU over the three loads (270 s against
208 s), as there are more commits, each with a sync and a signature.

## What it made harder

With several anchors under way, a takeover splits them into those that landed and those that did not, and a
rejection may answer a resend of one that landed. The place of the successor's fence settles it: an anchor at or
past that slot is lost for good, and one before it is published if that fence is the very next generation's.
Anything else is `UNKNOWN`.

A first plan gave each reply a deadline of its own. Ending the whole generation when its oldest sync, mirror or
anchor is 5 s late is simpler, and says more: the writes that were never sent become a certain "no effect", and reads
work again at once on the next generation.
