# B2440: parallel bulk loads on an idle host were refused as a flood

## Found by

Nine `valkey-cli --pipe` loads of 60,000 `SET`s each, into one tenant on a host of two threads that had no other work. About 70% of the writes got `TRYAGAIN`, at the owner and relayed. 0.8.0 took them all in 2.4 to 4.2 s.

## Cause

A connection counted as crowded when the waiting tenants times its own tenant's waiting tasks came to eight for each thread. So a load's own connections were enough.

## Fix

That rule now holds only for an eager client, which has sent short writes ahead of their replies. Any other is refused only while the waiting tenants alone come to that many, at every turn for 250 ms.
Three loads of 200,000 writes beside the peak load of 133 tenants got no error, and neither did twelve pipelines of 30,000 from ioredis or node-redis.

## What failed

The first fix refused only eager clients. A flood's busiest connections are backed up from their first write, so they never show that they are.

Each figure is one run of `scripts/bench flooded` at half its size, for 6 s, on a debug build and a machine with a load average over 100.

| Backlog after the flood, s | At the owners | Relayed |
|---|---|---|
| No refusal by age | 9.3 | 12.3 |
| Any crowded connection | 2.2, 2.3 | 3.5, 2.2 |
| Only eager clients | 6.5 | 11.0 |
| **Eager clients, and any while many tenants wait** | 2.7, 1.6 | 3.0, 2.7 |

## Test

`test_bulk_loads_that_fill_a_host_are_only_slowed` in `tests/clients/test_stock_clients.py`.

## Cost

One tenant's flood looks like a bulk load if its connections are backed up from the start. With 150,000 writes a second on 64 new connections for 5 s, the longest wait was 11 s.
