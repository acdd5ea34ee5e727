# B159: a host that woke ran the tail of a pipeline that had been given up

## Found by

The model that tested the core.

## How it showed

redis-py wrote 100 `SET`s of 20 KB to a paused host at 2 MB/s, timed out, and wrote the keys again elsewhere. When the host woke it refused about 50, and ran the next 6 to 11.

## Cause

Most of the pipeline lay in the client's kernel, behind a closed window. What came over 0.3 s after the waking was taken for new.

## Fix

Once 16 KiB of a connection's input has waited through a long pause, what follows counts as having waited too, until the client has sent nothing for 1 s (`resp/src/flight/mod.rs`). A client that
never rests is believed again 4 s after the waking. One that had closed its socket would have reset the connection by then, on the first reply.

## Test

`tests/clients/test_relays_lost_owners.py`, at an owner and at a relay.

## Cost

A client that streams through a pause of 4 s or more gets `TRYAGAIN` for its writes for up to 4 s after it.

## What failed

Refusing until the client pauses would refuse a streaming client for ever, so that was not built.
