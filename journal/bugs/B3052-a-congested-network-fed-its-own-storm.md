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

## A second fix

On 300 hosts the fleet still collapsed, since nothing but lost packets slowed its trunks. [A relay now gathers requests](../crowded-trunks.md) while its path has a queue.
It keeps a crowded trunk through 13 s of silence, and refuses a write that has waited for a tunnel until no answer could come in time.

| Test | Before | Now |
|---|---|---|
| `a_streams_requests_share_messages_only_while_their_way_has_a_queue`: messages for 400 writes | About 400 with no queue | 10 with one |
| `only_a_crowded_trunk_outlasts_a_long_silence` | A new trunk | The same trunk |
| `a_queue_of_seconds_on_the_way_to_an_owner_leaves_no_write_in_doubt`: `UNKNOWN`, of 200 writes at a round trip of 1.8 s | 134 | 0 |

## What is left

With a round trip of 1.5 s or more, most of a trunk's writes get `TRYAGAIN`, since its probes no longer come in time. A write that has been sent into a stall of 4 s is still `UNKNOWN`.
