# B6: writes ran behind a first `TRYAGAIN`

## Found by

The models that tested Redis clients and that checked a record of clients' requests.

## How it showed

A pipeline that took over a second to arrive got `TRYAGAIN` first, and most of its writes ran. So did one that a relay's pause had split.

## Cause

The owner refused a flight's later writes for one second at most, and could not tell a relay's pause from the client's.

## Fix

The host that holds the client's connection keeps such a reply back (`resp/src/flight/first.rs`). It stands only if the client stops sending and no
write has had an effect. Otherwise it becomes `UNKNOWN`, on which no client sends again. The state in which a flight was cut is gone.

No silence proves that a pipeline has ended. But a client's first TLS record holds over 1 KiB, so less than that is the whole of one write. The reply now stands only for such a flight, or for one long request
of a client other than go-redis. So go-redis never sends again what has run.

## Test

`tests/clients/test_pipelines_stalled.py`.

## Cost

In an outage or an overload, the first reply is `UNKNOWN` and not `TRYAGAIN` for a client that streams, for a pipeline of 1 KiB or more, and for any request of go-redis's that is so long.

## What failed

Waiting for a silence of 400 ms after a long pipeline was not enough, since a client can pause for longer.

## What is left

A client that pauses for 50 ms within its pipeline's first KiB is taken to have ended it, and its later writes run. It has sent the same bytes as a client with a single write.
`test_no_write_runs_behind_a_first_tryagain_if_its_pipeline_pauses_early` shows that.

## A fix that was undone

Such a client has not read the same bytes. So a first `TRYAGAIN` went behind a request for new TLS keys, which a client must answer before it sends more data. Writes that came ahead of the answer were refused, for up to 30 s.
rustls does not tell of the answer, so it was known by its record's length. The model that tested the fixes found two faults, before any release:

- Java pads its records, so its answer was missed. After one `TRYAGAIN`, a healthy fleet refused its writes for 30 s.
- An event loop, such as Python's asyncio, reads the request before its program reads the reply. Its answer came first, and the writes ran as before.

Knowing a padded answer would mend the first. But a library that answers late or never still looks like a pipeline that has paused, and would be refused writes in plain use. That is worse than the bug, in which each reply is true by itself.

Not tried: asking for new keys at every login, and relying only on clients that have answered. That would not help an event loop either.

## Why the rest cannot be fixed

Take two clients. One sends a write, reads `TRYAGAIN`, and a second later sends another. The other sends the same bytes at the same times as one pipeline, and its program reads only afterwards.
If both run on an event loop, their sockets and their TLS are read at the same moments too. So no host can tell them apart, and it must treat both alike.

It can run the second write, which is this bug. It can refuse it, and then no client could ever try again. Or it can never begin a flight's replies with `TRYAGAIN`, and then no client would learn that its write had no effect.
go-redis, which is the only known client to send a pipeline again on that word, writes its first KiB at one go.

## An attempt to refute that

Another model looked for a way past it, by reasoning alone, and found none.

- TCP's acknowledgements and window show what the client's kernel or event loop has taken, and not what its program has read.
- Holding the reply for longer only lengthens the pause that is needed, and a write must be answered in 4 s.
- Closing behind a first `TRYAGAIN` would stop the later writes. But every client would then lose its connection, with its `WATCH` and subscriptions, though a relayed one is promised to outlast a failover.
- Another word for "no effect" would invite no resend, but the error words are a fixed interface.

## The rest is a limit

Valkey too answered `LOADING` to the first `INCR` of such a pipeline, and ran the second. [The manual](../../docs/records.md#clients-that-retry) states it. The test is now `test_each_reply_is_true_by_itself_if_a_pipeline_pauses_early`, and asserts that.
