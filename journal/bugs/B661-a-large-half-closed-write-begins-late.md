# B661: a large S3 write began over a second after its client had closed

## Found by

A probe for [B560](B560-a-begun-write-was-given-up.md), which held relayed writes of many sizes behind a paused ledger. Their clients shut their sending sides. The build `3ae72d3c` does it too.

## How it showed

Some writes of 125 kB or more were stored and got a true 200, though they should have been given up. If such a client had really left and written again, the older write could replace the newer one.
It was first taken for a fault of relays, but direct writes did the same.

## Cause

What the host's socket has no room for waits in the client's, with the end of the input behind it. When the host reads on, it can empty its socket before the next burst comes. It dated all input
that followed an empty socket as new. The probe asked each client's kernel what it still held (`TIOCOUTQ`), just before the ledger came back:

| The client's queue | Stored before the fix | After |
|---|---|---|
| Empty | 0 of 58 | 0 of 60 |
| Not empty | 25 of 41 | 0 of 39 |

Reading the code showed two more routes. Delays of under 250 ms between reads never counted, however many there were. And a relay's link, which is another task, could pass on a body's last bytes before the end behind them had been looked for.

## Fix

`http/backlog.rs` adds up all the time for which input has lain unread. An empty socket clears that sum only if under 16 KiB had come, if it stays empty for a second, or after an answer.
Otherwise a delay counts until 16 to 32 MiB more have come, or the host has waited for the client for 1 to 2 s in all. Once the sum is a second, each read looks for the end behind it, and the body is then broken off before its last piece.

| Other option, not built | Why not |
|---|---|
| Ask the kernel for the end (`POLLRDHUP`) | The end has not arrived |
| Read every body ahead | It takes memory without bound, before a relay knows that the signature is good |
| Count every delay since the request's head | One stall would fail a half-closed upload of any length |
| Send the client something, which a closed socket answers with a reset | It alone tells a close from a shutdown. But hyper has no call for it, and a client that has shut its side can still close afterwards |

## Test

`http/parting/tests.rs` plays the bursts on a paused clock. `pytest tests/clients -k B661` uses real sockets, and failed before, both direct and relayed.
Its file passed 16 runs of 16, four at once on four cores, at a load average near 90. Beside those, all of 396 half-closed uploads of 1, 8 and 50 MiB got 200.

## Cost

A client that shuts its sending side gets `UNKNOWN` if the host takes over a second for the last 16 to 32 MiB of its upload, though the client's queue may have been shorter. Other clients notice nothing.

## What remains

No server sees a close that the client's own machine or the network holds back. That includes one that trails the body's last byte by a round trip, because the window ended just there.
Keelbox also takes a delay to hold up no more than 16 MiB. [The manual](../../docs/internals/files-details.md#what-an-answer-means) says so.

## The Redis port

It gives no write up at the end of the input, but answers each within 4 s. The first reply makes a closed client's kernel reset the connection, and drop what it still holds.
A probe closed pipelines of up to 18 MiB behind a ledger that was paused for 2 or 5 s, direct and relayed, with up to 4 MB still queued. It then wrote the last key again. The newer value stood in all 24 cases.

## Behind a pipelined request

The host looks one byte past a write, so a request behind it hid the close, and the write was stored however late. Such input now counts as a possible end: the write must begin within a second.

Counting that second from the write's arrival was rejected, since it would fail every deep pipeline. Output to a closed socket resets it, and later output then fails. So the second runs from the last output but one.
The first version counted from answers' heads. The model that tried to break it showed that this failed every write behind a slow download.
The cost is that a pipelined write gets a 503 if its connection has stood still for a second. No stock client pipelines.

`test_a_write_that_waits_is_given_up_though_a_request_follows_it` failed before.

Outputs count as two if they are 50 ms apart. A reset from further away takes longer, so the client then seems present for up to a round trip more. The end of its input would have been late too, so this adds no new kind of case.
A client that has shut its sending side, and still takes its answers, counts as present.

## A body that is not needed

A copy or a delete may come with a body, such as an empty one in chunked encoding. That was never read, so the request was not known to be whole, and a close behind it went unseen.
Every write now reads its body to the end first (`s3/src/ops/mod.rs`). The second case of the same test shows it. Such a request that declares a body and sends none now fails, where it used to run.
