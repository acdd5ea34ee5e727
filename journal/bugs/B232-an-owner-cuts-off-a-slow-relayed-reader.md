# B232: an owner cut off a relayed client that read slowly, and redis-py wrote twice

## Found by

The model that tested the clients.

## How it showed

Through a relay, on a link of 48 KB/s, redis-py ran `INCR` and an `MGET` of 16 MiB. The connection was closed after 60 s, redis-py sent the pipeline again, and the counter was 2. 0.4.0 did not close it.

## Cause

A relay takes up to 8 MiB of a reply at once, and then nothing until its client has read most of that. The owner took the relay for a client that reads nothing.

## Fix

An owner does not apply that limit to a tunnel whose relay answers its probes. The relay applies it to the client, and then ends the tunnel.

## Test

`test_an_owner_does_not_cut_off_a_relayed_client_that_reads_slowly`, in `tests/clients/test_relays_slow.py`.

## Cost

An owner keeps such a client's replies for as long as it goes on reading, as it does for a direct one.

## What failed

At first the owner looked at the relay once, when the limit passed. The model that read this paused the relay for 4 s at just that moment, and redis-py wrote twice again. Next a relay had to be unheard at two such moments in a row, and two pauses a minute apart did the same.
Clearing the first mark when a reply is taken would not help, since a relay takes nothing for minutes while its client reads 8 MiB.
Once the limit has passed, the owner now looks every second, and ends the tunnel only after 60 s in which it has never heard the relay.
