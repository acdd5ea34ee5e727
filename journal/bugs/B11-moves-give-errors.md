# B11: planned moves gave `FENCED`, `TRYAGAIN` or a close

## Found by

The models that tested Redis clients and that checked a record of clients' requests.

## How it showed

Past 256 relayed requests, in a long `MULTI`, after a setting or an oversize value, on going home after an `UNKNOWN`, and to 1,856 of 4,000
connections.

## Cause

The relay forgot requests, stopped following for good when it lost track, would not return to an owner that it had doubted, and reached its own host
through a second connection that was charged again.

## Fix

See [B1](B1-move-closes-a-large-pipeline.md). Settings are kept as values and not as a list of requests. A client's new tunnel ends its old one, so
any owner is safe to return to (`resp/src/relay/tunnel.rs`). A connection whose tenant comes home is served directly again.

## Test

`tests/clients/test_pipelines_moved.py`. It accepts no error.

## Cost

As for B1.

## What failed

Nothing.
