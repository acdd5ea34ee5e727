# B2: SIGTERM closed in the middle of a pipeline

## Found by

The models that tested Redis clients and that checked a record of clients' requests.

## How it showed

2,000 `INCR`s over a slow link left up to 3,500.

## Cause

A stopping host closed as soon as it owed no reply, which is also so between two packets of one pipeline.

## Fix

It keeps back the end of the last reply, and closes once the client has stopped sending (`resp/src/relay/parting.rs`). A client that waits for that
reply has sent its whole pipeline. Silence is measured under TLS, so a record that is crossing a slow link counts as sending.

## Test

`tests/clients/test_pipelines_moved.py`, at two speeds, on the owner and on a relay.

The two open cases are in `test_relays_slow.py`, and are expected to fail.

## Cost

A host with clients took 2 to 4 s to stop in the tests, where one with none takes 0.8 s, and takes 15 s if a client never pauses. One reply on each
busy connection is 0.2 to 1.6 s late.

## What failed

Keeping back one byte was too little: node-redis takes a reply for whole without its last line end. The random test found that.

The model that tested clients found two regressions in the first version. Hosts that all stopped together did not wait, and exited with replies kept
back. And a reply that was late already was kept back past its client's time-out.

Making those hosts wait brought a third, which is [B141](B141-steady-client-holds-up-a-stop.md).

**Still open:** a pipeline that is still arriving after 15 s, or that pauses for 1.6 s, is sent again. A longer wait only moves these limits. redis-py reads nothing while it writes, so no reply can reach it, and it
sends everything again when a write fails. A host that must exit can outwait no pipeline of any length. A client that pauses inside a pipeline has sent the same bytes as one that waits for its last reply, and that one
times out after 5 s.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: the same clients do the same on Valkey. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

## Open again

A stop still cuts a pipeline that pauses, after a part of it has run.
`test_a_stop_waits_for_a_pipeline_that_pauses` shows it, and is expected to fail.
