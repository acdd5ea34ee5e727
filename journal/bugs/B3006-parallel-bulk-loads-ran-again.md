# B3006: forty bulk loads of redis-py each ran several times

## Found by

A model, testing the clients.

## How it showed

Forty default, blocking clients of redis-py 8.2.1 each sent a pipeline of 15 MB. They met `Timeout writing to socket`, which the library hides, and the `INCR` at the head of each counted 2 to 4.

## Cause

A client that is still sending reads no reply. Its 5 s run while its socket has no room, and Linux wakes it only once a third of up to 4 MiB has gone. With the tenant's share full, each load was read more slowly than that.

## Fix

A flight notes when each 256 KiB was read. If under 2 MiB of a redis-py pipeline with a write has been read in the last 3 s, and it has not been silent for 0.4 s, it is read ahead. If the share has no room for that, the rest is counted and refused.

A count that starts afresh at each 2 MiB was rejected by reading: a burst at the start of one period hides a trickle of nearly 6 s. The first build took any empty socket for proof that its client had room, and the trial still ran loads twice. The second counted all that it had read ahead before it read on, which took too long. Now the two go in step.

## Test

`redis_py_never_waits_five_seconds_for_room_and_is_refused_only_if_its_load_is_too_slow_to_keep` in `crates/resp/src/conversation/tests.rs`. [B1930](B1930-bulk-loads-were-refused.md)'s tests still pass.

## Cost

With a full share, a load that moves at under 0.8 MB/s gets `TRYAGAIN` for its rest. That goes for one whose client has no time-out too, or has just finished sending.
