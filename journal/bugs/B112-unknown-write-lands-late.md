# B112: a write that a relay had answered `UNKNOWN` landed over a newer one

## Found by

The model that tested the core.

## How it showed

After a partition of 4 s between relay and owner, TCP delivered the abandoned `SET`, and the owner ran it. So it did a `PUT`.

## Cause

The owner took whatever arrived on a trunk for new.

## Fix

The owner probes each trunk too, and reads from it only within 2.5 s of a probe that was answered, which is sooner than a relay gives up
(`enclave/src/trunk/presence.rs`). It drops what a relay has reset. A Redis relay also holds `UNKNOWN` back until an owner has taken its new login,
which ends the old tunnel, or until 4.4 s have passed.

## Test

`tests/clients/bugs/test_lost_owners.py`.

## Cost

Two probes a second on each trunk, and requests wait on a link whose round trip is over 2 s. If the relay cannot reach any owner, this rests on the
owner's clock. A write that has reached an owner and waits there for a boot can still run a little after the 4.4 s, if a partition hides the relay's
reset.

## What failed

A deadline in each request would be exact, but needs the two hosts' clocks to keep in step, so it was not built.
