# One conversation

## The problem

A Redis client was held by a `Connection` at its tenant's owner, or by a `Relay` anywhere else, and a move turned each into the other. Both did stalls, shedding, first replies,
open transactions and billing. About a fifth of all the bugs found were about relays or pipelines, and many had to be fixed twice.

A relay spoke RESP to the owner. So it knew a lost owner by the text `FENCED`, and refused a request by sending `KEELBOX.REFUSE`, which a client could send too
([B280](bugs/B280-a-tenant-erases-its-bill.md)). A script can return any text. A blocked client, or a message that answers no request, would have had to be built twice, and a third time for the change-over.

## The options

| Option | Verdict |
|---|---|
| Keep both, and give the relay a side channel for control | Not built. It mends the forged words, but leaves every rule in two places |
| Relay bytes, and have the owner hand a connection's state over at a move | Not built. An owner that is killed hands nothing over, so the relay must parse and keep the requests anyway |
| One machine at the client's host, and an owner that runs typed batches | Built. [The manual](../docs/internals/conversation.md) describes it |

## What made it small

- **An `EXEC` counts its `WATCH`es.** An owner that lacks one runs nothing. So a new owner is told nothing about the connection, and `KEELBOX.STALEWATCH` went.
- **An owner has one last word, "left".** It covers a move, a fence, a changed secret, and a write that has passed its deadline while its client is still getting replies. Without it, writes are in doubt.
- **The owner's own clients take the same path.** The runner is polled in the connection's task, so a direct `SET` crosses no channel.
- **Time is an argument.** `Clock::is_past` also notes when to look again, so a connection has one timer, and `conversation/model.rs` plays random clients, pauses and owners with no runtime.

## What it cost

The code for connections, without its tests, went from 5,221 lines to 4,961. The guess had been far fewer. The rules did halve, but the tunnel has its own frames, and must send a long request ahead
as it arrives, since a client's time-out begins when it has written the end.

`SET` was to be no slower than before. **Under load it misses that by about 5%.** These are three runs of each build in turn, on a quiet machine. The later one also has collections and sixteen databases.

| | 0.5.0 | 94c4c2d1 |
|---|---|---|
| Thousands of `SET`s a second | 377, 338, 349 | 362, 337, 325 |
| Processor time for each, µs | 17.7, 19.0, 18.6 | 18.3, 20.0, 21.0 |
| One `SET`, ms | 1.08, 1.37, 1.34 | 1.05, 1.23, 1.16 |
| One relayed `SET`, ms | 1.41, 1.92, 1.86 | 1.49, 1.50, 1.92 |

A profile found no one cause. It was one run each of 0.5.0 and 6544dc36, with 700,000 `SET`s, development builds and a busy machine. The samples rose from 29,610 to 31,264: by 553 in `resp`, 255 in `region`,
197 in `shares`, 185 in `enclave` and none in the kernel. A turn offers every kind of event, and a connection sleeps only after a turn in which nothing has happened, so the same questions are asked several times for each batch.
The costliest are whether the session has ended (0.6% of all samples), the bill (0.4%) and the tenant's room (0.4%). Asking each once for a wake-up has not been tried.
