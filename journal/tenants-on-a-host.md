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
