# A host's links to the ledger

Every host kept a link to every replica and sent a heartbeat to every leader, each of which started a ReadIndex. Every host also read the whole list
of hosts every 2 s. So idle traffic grew with the square of the fleet. A write passed a channel and a future of its own, and two tasks each way.

## Links only where they matter

| Option | Outcome |
|---|---|
| One link, to the leader | A new leader would cost three more round trips to dial. See `ledger-speed.md` |
| Callers hold a guard for each tenant that they own or mirror | Agreed at first. A forgotten guard would make a live host look silent |
| **The leader says whether any living tenant names the host** | Kept. It has that index already, and no caller can get it wrong |

A host now attends the first group and those of its tenants. The list of hosts comes as changes since the last reading, and a heartbeat is a probe
that starts no round. A test holds an idle host's bytes within 5% between 2 groups with 2 hosts, and 8 groups with 41.

A host that does not attend a group misses the news that its replicas have moved. So replicas also tell the first group where they are, and a client asks
there when no member answers.

## The pace

The leader used to ask for a gap of 25 µs and 1/200 of a round for each busy link, fitted to one tunnelled network. A window of batches alone needs no
constant, but over 30 ms it sends them in one burst and then waits. The client now measures the queue itself, as the standing excess of the path's delay
over its least, and leaves twice that. The first sketch counted the whole round trip, which would have taken a 2 ms sync for a queue and added 4 ms. So a reply
says for how long the leader held the batch.

The factor of two makes a call wait as long in the client as in the queue. **It has not been measured on a quiet machine or on separate ones.** On a machine
that was far too busy (75 hosts at 90,000 anchors/s, one run each), the p50 was 1,210 ms with no pace, 275 with a factor of two and 105 with four. That shows only
that the pace relieves a swamped leader.

Fences no longer wait 25 ms for company. That was on the path of every failover, and a storm of boots makes a queue, which the pace sees.

## Spreading over more machines

`init` could have made twelve replicas of three machines, four on each. That would change the steps of every new installation, and do nothing for a fleet that
exists. But three replicas with four groups are twelve members already, each with a folder of its own. So an address now belongs to a member of a group,
and a new machine runs one group under the old replica's name. The cost is that `status` and the logs show that name for both machines.

The old process still answers at the old address with the right certificate, so a dialler would never have moved on. Services are now named by group,
and a process refuses those that it has given up.

## Slow syncs

Where a sync takes over 1 ms, the log overlaps them, a quarter of a sync apart. An entry that comes too early waits for the next entry or the end
of a sync. The guess was that this, and the limit on rounds, cost most of a millisecond. Neither showed, with 2 ms syncs, 3 hosts at 7,200 anchors/s and the
ledger 30 ms away. The machine was busy, at a load of about 50 on 32 cores, and the three ran side by side, three times.

| | p50 | Replicas' cores |
|---|---|---|
| As it is | 35.5 to 35.9 ms | 1.3 to 1.4 |
| A timer begins the sync as soon as it may (`bf7977a`) | 35.6 to 36.0 | 1.4 |
| And 32 rounds under way, with syncs an eighth apart | 35.5 to 35.8 | 1.6 to 1.7 |

Neither was kept. A quiet machine might still show a gain in the tail. A profile was flat, with about half of the time in the kernel, waking threads and
passing packets.
