# B3047: a storm of logins fed itself

**Fixed in part.** All got in within 1.5 times the patient clients' time in one run. On a far more starved host, few did.

## Found by

A model, testing the network's faults.

## How it showed

4,500 clients came to a host with a quota of one core, and tried again after each time-out of 1 s. After 30 s, 57 were in, and no handshake had been made for 28 s. An [earlier fix](../reconnect-storm.md) had cured it only for hosts with time to spare.

## Cause

- A client that had gone was found out by a task, which needed a turn. A short host gave fewer such turns than clients dialled, so the line filled with those that had gone. Turns passed to the newest only after an oldest that was still there, and there was none.
- 64 connections were let in ahead of their handshakes, and each step of a login waited behind them all. At 100 handshakes a second, that alone outlasts the time-out.
- A login went on looking for its owner after its client had left.

## Fix

Each arrival drops up to two that have gone. A connection is chosen only when there is a slice for it, and logins that are under way go first. A slow first login ends once its client has closed, unless a request is behind it. [The design's page](../reconnect-storm.md#on-a-host-that-is-short-of-time) has the numbers.

## Test

- `clients_that_have_gone_are_dropped_by_later_arrivals_and_take_no_turn`, in `crates/shares/src/door.rs`.
- `logins_that_are_under_way_go_ahead_of_most_handshakes`, in `crates/shares/src/processor/queue.rs`.
- `a_slow_login_is_dropped_once_its_client_has_left_unless_it_has_sent_more`, in `crates/resp/src/conversation/tests.rs`.

## Cost

One more short turn for each connection. In a storm, the oldest in line gets one turn in eight, where it had one in four.
