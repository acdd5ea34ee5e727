# Previews of long reads

## The problem

A read cannot run again once a write behind it has, or it might see that write. [Sessions](sessions.md#what-the-load-found) therefore store its reply with the write, but only up to 32 bytes.
So `scripts/bench kill-connect` gave 5 to 17 `FENCED` for one killed host, and a client that pipelines a `GET` of 100 bytes and an `INCR` got one at every failover. The aim was no error, for at most 5% more cost and no wait.

## Options

| Option | Verdict |
|---|---|
| Store the reply whole | 57% more bytes in each commit under that load, which also ride to the ledger |
| Hold the write until the read has its reply | A second round trip for the write, with no fault at all |
| Store a digest, and read again | [Built, and taken out](sessions-digests.patch). It runs the read again, and fails for `GET k` before `SET k`, which is the case that matters |
| Store where the value lies | Only a `GET` has one such place, and cleaning may take it away |
| **Send the reply to the relay at once, and store only a tag** | Built. The bytes go over the short way and not the long one, and are never stored |

Only the first and third were measured, in that earlier work. [The manual](../docs/internals/conversation.md#previews) has the design.

## Decisions

**A tag, and not a digest.** A value that is on the disk is read while its transaction waits at the gate, so its bytes are not known when the write behind it is marked. A tag is: each runner draws 8 random bytes, and counts its steps from there.
It also costs no hashing, and a run of reads that share a step is stored once.

**Only once a write has run.** Most reads have none behind them. The runner keeps a reference to their replies until the gate has let them go, and sends nothing more. It now also spares a long string the encoding that only found out that it was long.

**The reply is sent twice.** The tag could stand for it the second time. That would save bytes on the trunk, but the owner would have to know which previews the relay had room for.

**The preview is not sealed.** A key in place of the tag would keep even the relay from reading it early. But a host is trusted, and a tenant's own process gets [early answers](early-answers.md) on the same login already.

## What the model showed

The first planted flaw, a relay that takes any preview of the request, broke nothing. With one client, whose first write always runs in the end, the read has only one true reply.
It breaks once the next owner may refuse that write, since the old preview has seen it. So the previews are searched together with refusals.

## What is left

The preview leaves just after its write has run, and the write's anchor at the next tick. If a tunnel loses the preview and the anchor still arrives, the read gets `FENCED`, as before. That window is the preview's own flight, where it was the round trip to the ledger.
In the simulator, 43 runs of two kills and a hang each gave no error, with a quarter of the requests long reads ahead of a write. The test that this replaces required such errors.

On real processes with a development build, 16 clients pipelined `GET k` and `SET k` with values of 100 bytes to 10 KB, half of them through `keelbox connect`. A kill and a hang gave no error in 8,465 such pairs, and each read had the value from before its write.

The cost is one more frame on the trunk for each write that has long reads ahead of it. It has not been timed.
