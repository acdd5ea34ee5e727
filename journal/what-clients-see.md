# Metrics of what clients see, and `CLIENT LIST`

## The problem

The metrics had commits and copies, and no requests, errors, connections or tenants. So an operator had no error rate, and no answer to "who is it?". The options were set aside by argument.

## Who counts

The owner alone would miss what matters most: the errors and waits of a failover, when there is no owner. So the host that holds a connection counts its requests, its waits and the errors that it words.
A relay gets replies as bytes, and would have to parse them to find a `WRONGTYPE`, so the owner counts the errors that it encodes. The one exception is a flight's first error, which the relay turns back into a reply of its own, and must not count again.
A run has no metrics, so its owner counts for it, without waits.

| Counters | Verdict |
|---|---|
| The library's | Its histogram takes a lock, and a family a lookup, for each request |
| In each connection, flushed by a timer | A timer for each idle connection, or counts that lag |
| **Plain numbers in the conversation, added to the thread's own cache lines after each turn** | At most three uncontended additions for a turn, however many requests it has |

A turn's answers share its longest wait, so the histogram can only overstate. A wait begins when a request is read, and so leaves out a backlog in the socket. That shows as `TRYAGAIN`.

## Naming tenants

A label for every tenant would be a million series. A counter for only the top ten would start and stop, and `rate` would lose its first sample each time. So each host exports its top ten as rates between its last two scrapes, and does nothing between them.
Requests and bytes are read from the meters that bill them. Only an error takes a lock.

Names already are folders on the host's disk, so the host learns nothing new but a tenant's rate. A script can invent an error's first word, so there are eleven known words and `other`.

The dashboard's queries are each run against a real Prometheus. Grafana itself was not run.

## `CLIENT LIST`

BullMQ finds its workers by their connections' names. `CLIENT SETNAME` is answered by the client's host, which need not be the owner.

| Option | Verdict |
|---|---|
| Ask every host | One request would reach the whole fleet, and wait for its slowest |
| Make `SETNAME` and `SETINFO` requests to the owner | Every login would wait for more trips, and a new owner would still know nothing |
| **A card, sent when the profile changes and to each new owner** | Nothing waits for it. The list may lack a connection for a moment after a move |

The first version had no `addr`, like `CLIENT INFO`, and broke RQ. Its worker falls back on `CLIENT LIST` when `CLIENT INFO` lacks that field, and had taken the old error in its stride. Both now say `?:0`.

A run can send any card, so the owner checks its names as `SETNAME` does. A name with a newline could otherwise add a line.
