# B157: a host that woke ran a write that had come with a handshake

## Found by

The model that tested the core.

## How it showed

A host was paused amid a TLS handshake. The client sent `AUTH` and `SET` together, gave up, and wrote again at another host. The old `SET` then ran, for 10 to 14 keys of 16.

## Cause

A connection was dated from the end of its handshake, which came after the waking.

## Fix

It is dated from the start of its handshake (`resp/src/flight/mod.rs`).

## Test

`tests/clients/test_relays_lost_owners.py`, at an owner and at a relay.

## Cost

None.

## What failed

Nothing.
