# B112: a write that a relay had answered `UNKNOWN` landed over a newer one (partly open)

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

A write that has been read and then waits, for a boot or for the ledger's time, is given up too once the relay has been silent for 2.5 s. So is an S3 write whose body has arrived.

## Test

`tests/clients/bugs/test_lost_owners.py`, where the open case is expected to fail. The trunk's tests cover what the owner knows of a relay.

## Cost

Two probes a second on each trunk. Requests wait on a link whose round trip is over 2 s, and writes mostly fail on one where it is over 1.25 s. If the relay cannot reach any owner, this
rests on the owner's clock. On a link between hosts that queues for over 2 s, relayed transfers are cut and writes get `UNKNOWN`. The model that tested the clients a third time saw that through a deeply buffered proxy at 10 Mbit/s, and not with a short queue.

## What failed

**Still open:** a write that reached the owner late and still waits there can run up to 2.5 s after its `UNKNOWN`, if a partition begins in the last 2.5 s before that answer.

The relay must answer within 4.5 s, and a partition can begin at any moment before then. So the owner's own deadline would have to be no later than the relay's. Three ways were worked through, and none was built:

- A deadline in each request needs the two clocks to keep in step, and a way to renew it for a deep pipeline.
- Dating requests from the last probe misses a write that has aged at the relay, and one behind a reply that the relay never heard.
- Holding `UNKNOWN` for 2.5 s after the last write was sent leaves a write only 1.9 s at the relay, so a slow move would give errors.
