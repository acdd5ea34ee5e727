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

A write that has been read and then waits, for a boot or for the ledger's time, is given up too once the relay has been silent for 2.5 s. So is an S3 write whose body has arrived.

That left a write that reached the owner late and still waited there: it could run up to 2.5 s after its `UNKNOWN`, if a partition began just before that answer.
So a Redis write now carries a deadline on the owner's clock, and its `UNKNOWN` comes 0.4 s after that. The owner tells its time on each trunk twice a second
(`enclave/src/trunk/clock.rs`). A reading that is delayed only brings the deadline forward, so the clocks need agree on nothing but their rate.

An S3 relay had the same fault when a link broke at its end alone. It answered 503 at once, and the owner went on believing in it for 2.5 s. S3 clients wait far longer
than Redis clients, so that relay simply holds its answer for those 2.5 s, or until another host owns the tenant.

A volume's changes need neither. They are numbered and applied once, and `keelbox run` sends them again without ever giving one up.

## Test

`tests/clients/test_relays_lost_owners.py`, and `tests/clients/test_relays.py` for the link that breaks at one end. The trunk's tests cover what the owner knows of a relay.

## Cost

Two probes a second on each trunk. Requests wait on a link whose round trip is over 2 s, and writes mostly fail on one where it is over 1.25 s. If the relay cannot reach any owner, this
rests on the owner's clock. On a link between hosts that queues for over 2 s, relayed transfers are cut and writes get `UNKNOWN`. The model that tested the clients a third time saw that through a deeply buffered proxy at 10 Mbit/s, and not with a short queue.

## What failed

The relay must answer within 4.5 s, and a partition can begin at any moment before then. So the owner's own deadline would have to be no later than the relay's. Three ways were worked through for 0.5.0, and none was built:

- A deadline in each request seemed to need the two clocks to keep in step, and a way to renew it for a deep pipeline. It needs neither: the owner hands an expired write back unrun, and the relay sends it again if its client still waits.
- Dating requests from the last probe misses a write that has aged at the relay, and one behind a reply that the relay never heard.
- Holding `UNKNOWN` for 2.5 s after the last write was sent leaves a write only 1.9 s at the relay, so a slow move would give errors.
