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

## The rest, fixed later

A client that paused for 50 ms within its pipeline's first KiB was taken to have ended it, and its later writes ran. That was long called a limit, since such a client has sent the same bytes as one with a single write.

But it has not read the same. A first `TRYAGAIN` that stands now goes behind a request for new TLS keys. The client's library sees that only when its program reads, and must answer before it sends more data.
So input that comes ahead of the answer is the rest of the pipeline, and none of its writes runs (`shares/src/echo.rs`). rustls does not tell of the answer, so it is known by its record's length.

`test_no_write_runs_behind_a_first_tryagain_if_its_pipeline_pauses_early` shows it.

TLS 1.2 has no such request, and a proxy that ends TLS answers for its client. Those, and the port of `keelbox run`, are as before. A client whose TLS never answers, or pads its records, has its writes refused for 30 s, once.
