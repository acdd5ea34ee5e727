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

## Test

`tests/clients/bugs/test_stalled_pipelines.py`.

## Cost

A client that streams requests gets some `UNKNOWN`s in an outage where it got `TRYAGAIN`s. A client that pauses inside a pipeline for 50 ms, or 400 ms
in a long one, exactly between two requests, is still taken to have ended it.

## What failed

Answering every such reply `UNKNOWN` would close that gap, but would take the definite answer from every single write in an outage, so it was not
built.
