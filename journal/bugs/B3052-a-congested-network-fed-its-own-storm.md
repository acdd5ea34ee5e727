# B3052: a congested network fed its own storm

## Found by

A model, [measuring the full size](../full-size.md).

## How it showed

Behind a balancer, with every node alive, 245,000 requests got `UNKNOWN` and 1,263 generations ended. This page has the relay's part.

## Cause

A relay took every slow owner for a hung one. These were found by reading, and shown in the simulator.

- A tunnel that had waited 300 ms asked the ledger for its tenant's head and its owner's silence, again and again at nearly the rate of the round trips.
- A tunnel that took 50 ms to open did the same, and alerted both mirrors. That can take a TLS handshake with each, and each then reads the head too.
- A trunk that had stalled still took every new write for 4 s, and all of those were then in doubt.

## Fix

The ledger's own silence decides. While it hears the owner, a relay alerts nobody, and asks again only when the owner can have been silent for long enough to matter. No takeover comes sooner, so no failover waits for this.

Once a trunk has missed two beats, a client that has waited as long sends no more on it. Those writes wait at the relay, and can fail with `TRYAGAIN`.

## Test

Both are in `checks/sim/tests/stock.rs`.

| Test | Before | Now |
|---|---|---|
| `a_slow_way_to_an_owner_that_the_ledger_hears_costs_few_questions_and_no_alarm`: messages that one client adds in 10 s, to the ledger; to mirrors | 35; 12 | 11; 0 |
| `only_the_first_seconds_writes_are_in_doubt_when_a_trunk_stalls`: `UNKNOWN`, of 35 writes | 35 | At most 11 |

## Cost

An owner that is replaced while the ledger still hears it is noticed up to 300 ms later.

## What is left

A trunk that is silent for 4 s is still dialled again, and each of its clients logs in again. A write that has been sent, and gets no answer in time, is still `UNKNOWN`. Neither fix was tried on a saturated fleet.
