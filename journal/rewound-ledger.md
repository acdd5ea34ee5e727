# A ledger that goes back

[Eras](eras.md) have since replaced the two generations, the way out and `--keep-ledger`.

## The problem

With old copies of all the replicas put back, hosts opened the old anchored version, fenced, served it, and removed the newer
segments as strays. `status` was clean. The threat model excludes this, but it is an ordinary mistake in a recovery, and it
destroyed the only bytes that could have mended it.

## What can serve as proof

These were weighed by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Commits past the anchor | Normal after any crash |
| Segments of a later generation | A failed restore leaves them. It also misses a rewind within one generation |
| The last published slot in each commit's header | A new region format. It always lacks the last commit, leaves with the folder after a move or a deletion, and gives no sealed key for a tenant that the ledger does not know |
| A note synced before each reply | A second sync for every write |
| **A table of published heads, saved behind the writes** | Chosen |

Only heads that the ledger gave out enter the table, so no crash can put a false one there. A head counts against the ledger only
if it was in the table before a linearizable read began. A stale head in a message therefore costs one fresh read and no refusal.

An anchor costs two table updates under a lock. Saving and telling the mirrors rest 100 ms, or 4 ms for each head, between
rounds, which bounds them whatever the load. The file is synced every 2 s at most.

With 3 hosts, 399 tenants and 3,600 writes a second, in a test build on a busy machine, this code was on the stack in 146 of 14,370 samples of the hosts'
processor time, or 1%. A rest of 1 ms for each head gave about 30 of 717, or 4%, in a shorter run while the machine was busier. Latency was not compared.

## Hostile hosts

A signature is not enough, as a head names its own public key. So each entry has a MAC under the tenant's key.

Replay was the harder part. Once the operator has accepted a loss, the lost head is still authentic, and a host could show it again.
The acceptance has to be in the ledger, and has to outlive later fences. A field in the descriptor would have needed a new record
format. Instead `reinstate` appends fences until the chain is two generations past the lost head, and hosts ignore another's proof
from that far back. It is two and not one because an owner that knows nothing makes one fence by itself, and a mirror
that comes back later must still be able to stop it.

What remains: if unknowing hosts make two fences before any holder that remembers is heard, that holder refuses, keeps its bytes
and raises the alert, but the others go on serving.

## The way out

The first plan was only to forget the proof and serve the old version. But the cleaner has usually removed that version, so
accepting would have lost the whole tenant. Keeping whole heads, at several hundred bytes each, lets `reinstate` go forward to the newest version
seen, and create again a chain that the ledger never had. `--keep-ledger` remains for a chain that has forked.

## A repeated `tenant create`

It printed an unwritten tenant's secret again, to make a retry harmless. Two creators of one name were so both told that it was theirs, and
shared one tenant. Now a call succeeds only with a secret that it made up itself. An interrupted creator uses `rotate-secret`.

## A bound that jitter could pass

The new random draws made `a_full_disk_does_not_loop_on_fences` see 16 fences, against its limit of 15. Over 40 seeds the count ran from 12 to 16, so
the back-off had no slack. A generation that ends young now counts twice towards it, which gives 10 to 13. The test is unchanged.
