# B3004: a write that had waited for its turn landed over a newer one

## Found by

A model, testing the clients.

## How it showed

On 0.9.0, ten tenants kept a host busy, one of them on 600 to 1,200 connections. A `SET` waited over 5 s for its connection's turn. redis-py sent it again on a new connection, another client wrote a newer value, and then the first ran.

## Cause

Input was dated when it was read, and a new connection goes ahead of old ones.

[Overdue turns](../overdue-turns.md) date it from when its task was woken, and with those the trial no longer showed the bug. Two holes were left, by reading and by a seeded test. A turn that began with none of the runtime's budget found every socket empty, and the next turn dated the input afresh. And a round of thousands of overdue connections was as long as a proper one.

## Fix

`Vigil` alone dates input, for every front end, and keeps the time of a turn that could not look. No turn begins without a budget. A connection with a write at stake is [pressing](../overdue-turns.md#pressing-turns).

## Test

`a_write_is_heard_of_in_time_however_many_connections_are_overdue` in `crates/shares/src/processor/overdue.rs`. The spent budget has no test.

## Cost

Each wake-up notes one more time, and each turn compares it.
