# How many tenants a host holds

With 20,000 tenants a host in place of 2,000, a failover took 16 times as long, and memory passed its cap. Nothing stated a limit.

## What is counted

| Option | Verdict |
|---|---|
| Tenants that a host owns | A failover raises that number, and must not be refused. A mirror's copy takes nearly as much memory too |
| **Copies that a host holds** | A takeover adds none, so it never meets the limit |
| Charge each copy to the tenants' pool | The cap would then hold exactly. But 6,144 copies at their target of 64 KiB are the whole default pool, so the other parts would have to be sized again. Not built |

The limit is one copy for each 128 KiB besides the cache. That is twice the target for an idle copy (43 KiB was measured), and keeps 2,000 tenants
a host within the default. A host whose pool is full as well can still pass its cap by what its copies take.

A lost copy is rebuilt past the limit, since with both mirrors gone a refusal would stop writes. The owner counts its own creations under way, and judges its
mirrors by their heartbeats. Booking a place on each mirror would be exact, but a creation would then wait for a mirror that is out of reach.

## What grew with the square

These were found by reading.

- A mirror searched all its copies for a name, under the table's lock: for each client that it relayed, each check of a stuck tunnel and each tenant that it was offered. The table now has an index.
- A host that was asked for its status listed all its copies and shipments, and a stopping neighbour asks once for each tenant. That answer now looks at no tenant.
- While an owner is in doubt, a host looked over all its copies every 20 ms, for as long as the failover lasted. A profile at 6,144 copies showed those looks
  at its top. The pause is now 16 times the length of a look, from 20 to 100 ms.

## Figures

Three hosts of a debug build on a shared machine, so these are hints. One host is killed, with no load. They run until the ledger names an heir for each of its tenants.

| Tenants of the killed host | 256 | 512 | 1,024 | 2,048 |
|---|---|---|---|---|
| The heirs' processor time with the first two changes, s | 0.32 | 0.52 to 0.64 | 1.15 | 2.15 to 2.27 |
| With the longer pause too | | 0.50 to 0.57 | | 2.01 to 2.24 |

The gain of the pause is within the spread of three runs here, where the failover takes 0.6 s. On a busier machine it took 2.1 s and 3.1 s of processor time without the pause, and was
not tried with it. The first two changes were not measured by themselves. At the limit and under a light load, an heir's memory peaked at 201 MiB.
