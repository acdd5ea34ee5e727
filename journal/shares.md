# Sharing a host between tenants

## The problem

One tenant could stop a host, and failover then carried it to the next. On 7cfd10a, 600 `SCAN`s with a costly pattern stopped all
writes on three hosts for 30 s, 60 one-byte `APPEND`s on 300 connections took 10.7 GiB, and 4,000 strangers held 779 MiB. Each front
end had budgets of its own, and each counted what its author had thought of: the size of the request. The faults were all in the gap
between that and the work which a request causes.

## Count the work, do not predict it

| Option | |
|---|---|
| Each front end estimates a request's cost, as the Redis one did by counting keys | Dropped. Every new command is a new way to be wrong, and `APPEND` names one key |
| Time the transaction | Dropped. The simulator could not replay it, and a preempted thread looks like a long transaction |
| The transaction counts its own lookups and bytes, and is stopped at an allowance | Kept (ecf5a4a). S3 and volumes got it without a line of their own |

A transaction cannot be paused, so one that outruns its slice is thrown away and run again on another thread. That wastes at most one
slice. It then excludes its tenant's other transactions by an asynchronous lock, so it need not keep the region's lock, which the
committer wants.

The first version missed one piece of work: counting keys walked the transaction's own writes without being charged, so 80,000 pairs
of `SET` and `DBSIZE` ran to their end. An older test that expected a time limit found it.

## Processor time

| Option | |
|---|---|
| A second runtime for requests | Not built. It isolates best, but puts a thread's wake-up between a connection and the ledger's link, both ways, on every request |
| Yield often, and trust the runtime | Not enough. Its queue is by task, so 4,000 connections of one tenant get 4,000 turns to a neighbour's one, and it looks at its sockets only every 61 polls |
| A slot for each poll, one fewer than the workers, handed to the tenant that has had least | Kept. With a slot free it costs a lock and no wake-up |

It is not free under saturation. With 1,000 connections of one tenant on a heavily loaded machine, a `SET` cost 18.7 and 19.1 µs of
processor time with the slots, and 17.2 and 16.9 µs with as many slots as workers, where nothing ever queues. The idle worker is woken
for work that it then only puts in the queue. Running queued tasks directly from the worker that frees a slot would save part of that,
and was not built.

With the slots, the new write path and the new region together, one tenant's saturated `SET` went from 414,000 and 603,000 a second at 9
to 10 µs each to 219,000 and 328,000 at 17 µs, in turn on a busy machine. The slots explain 0.5 to 3 µs of that. The rest was not
isolated. At 1,200 writes and as many reads a second, the Redis front end's own code is 2.8% of a host's samples, and the shares' 1.2%.

Two rules came from thinking through, and from the hostile host:

- Time that nobody else wanted must not count, or a tenant that was busy on an idle host starves when a second one starts.
- Strangers were one queue, first come first served. A neighbour's login then waited behind 2,000 strangers who kept failing, at each
  of its polls, and timed out. Tasks now go first for their first 16 polls.

## Memory

The usual rule for shared buffers lets each user take a multiple of what is free. It assumes that buffers drain. A client that does not
read never drains, so greedy tenants that arrive one after another each take two thirds of the rest, and the twelfth finds less than a
kilobyte. A fixed share for each of 133 tenants would be 2.9 MiB, less than one legal request. So there are steps: the more a tenant
holds, the emptier the pool must be.

The first version had one count for each tenant's connections and requests. A tenant whose unread replies filled its share could then
not log in to do anything about it. Connections, requests and transactions are now counted apart.

The smallest steps at first depended on the pool's fullness too. But some memory exists before it can be refused, such as what TLS keeps
for a full socket, and six greedy tenants were forced past their steps far enough to fail a quiet neighbour's one-byte uploads. The small
steps are now judged by how much all tenants hold within them.

A write's charge stays with the generation until its anchor is published. Keeping it with the reply would let a client release it by
hanging up.

Charges did not explain everything. With 336 MiB charged to unread S3 downloads, the process had grown by 390 to 440 MiB. TLS keeps up
to 64 KiB for each full socket, which is now charged, and the allocator kept freed blocks in 128 arenas for ten seconds, which are now 8
arenas and one second.

What is not done: memory is never taken back. A tenant that does not read keeps its part for the 60 s that a client may stall, and
meanwhile its neighbours' largest requests wait.

## A large transaction after it has run

`COPY` of a million fields was metered while it ran, and what came after was not. The next scan sorted the whole open commit in one hold of the region's lock.

| Step | Before | Now |
|---|---|---|
| Sorting the open commit for a scan | All at once, under the lock | 512 keys at a hold, off the workers, as tails already were |
| Sorting its own writes, since `COPY` scans between them | Uncharged | Skipped while they lie to one side of the scanned range, and otherwise charged |
| Applying it | Each write moved to a second map, under the lock | The maps are swapped if the open commit is empty |
| Counting keys after blind writes | A lookup for each, under the lock | A long transaction lets go between lookups, and starts over if a commit is sealed |

On a busy machine, with two worker threads and three copies at once, a neighbour's worst `SET` took 488 and 415 ms before, and 30 and 17 after.
The host's peak was 752 and 779 MiB before, and 693 and 719 after. With eight threads, one copy took the host's peak from 264 to 642 MiB before, and from 256 to 463 after. Three at once peaked at 882 and 684. The 1,369 MiB of the
report was not reproduced. Under a cap of 512, three copies of 480,000 fields took 566, and that is now a test. Indexing the sealed commit still takes one hold of the lock.

The buffers, the log's queue and the links each had a bound of their own: 128 MiB, 128 MiB, and 64 MiB a link. They mostly hold the same bytes, so adding their
counts would have charged a commit four times. Each chunk now carries a count that ends with its last holder. The total fills the pool only for tenants that write much.
Charging it to the writer was dropped: a mirror has no such tenant, and two seconds of a quiet tenant's commits would push it up a step.

## A volume beside a full share

2,000 idle connections and 60 unread ones fill the pool to 5/8, where others may hold 6 MiB. A volume charged its frame and the request parsed from it, 7 MiB
for `dd bs=1000k`, and sent the same frame again for a minute. The two exist together only within one slice, so it now charges one.

## Which stranger is closed

At first it was the one that had sent the most. The independent check then saw a neighbour's new S3 connections reset, under 4,000 strangers with
unfinished headers: an honest signed request is longer than a stalled one. All that have sent no more than a login may are now equals, and the oldest goes.
Sources and the door's part of the processor are in [the flood of logins](door.md).
