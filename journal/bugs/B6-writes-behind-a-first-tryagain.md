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

`tests/clients/test_pipelines_stalled.py`, where the open case is expected to fail.

## Cost

In an outage or an overload, the first reply is `UNKNOWN` and not `TRYAGAIN` for a client that streams, for a pipeline of 1 KiB or more, and for any request of go-redis's that is so long.

## What failed

Waiting for a silence of 400 ms after a long pipeline was not enough, since a client can pause for longer.

**Still open:** a client that writes a pipeline in pieces, and pauses for 50 ms after its first request or within its first KiB, is taken to have ended it. Each reply is true, and no stock client sends again on it. Such a client
has sent the same bytes as one with a single write. Answering both `UNKNOWN` would take the definite answer from every write in an outage, so it was not built.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: the same clients do the same on Valkey. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

## Open again

A write still runs behind a first `TRYAGAIN` if its pipeline pauses within its first KiB.
`test_no_write_runs_behind_a_first_tryagain_if_its_pipeline_pauses_early` shows it, and is expected to fail.
