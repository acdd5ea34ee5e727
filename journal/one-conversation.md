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
| One machine at the client's host, and an owner that runs typed batches | Built. [The manual](../docs/conversation.md) describes it |

## What made it small

- **An `EXEC` counts its `WATCH`es.** An owner that lacks one runs nothing. So a new owner is told nothing about the connection, and `KEELBOX.STALEWATCH` went.
- **An owner has one last word, "left".** It covers a move, a fence, a changed secret, and a write that has passed its deadline while its client is still getting replies. Without it, writes are in doubt.
- **The owner's own clients take the same path.** The runner is polled in the connection's task, so a direct `SET` crosses no channel.
- **Time is an argument.** `Clock::is_past` also notes when to look again, so a connection has one timer, and `conversation/model.rs` plays random clients, pauses and owners with no runtime.

## What it cost

The code for connections, without its tests, went from 5,221 lines to 4,961. The guess had been far fewer. The rules did halve, but the tunnel has its own frames, and must send a long request ahead
as it arrives, since a client's time-out begins when it has written the end.

Its speed has not been measured on a quiet machine.
