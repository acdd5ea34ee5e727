# B200: neighbours' slow readers closed a pipeline, and redis-py wrote twice

## Found by

The model that tested the clients.

## How it showed

A tenant ran `INCR` and an `MGET` of 40 MiB in one pipeline, and read steadily. 69 other tenants were then slow with replies of 5 MiB. Its connection was closed, redis-py sent the pipeline again,
and the counter was 2. 0.4.0 did not close it.

## Cause

The first fix of [B89](B89-unread-replies-lock-neighbours-out.md) closed the full sockets of any tenant that held over 32 MiB and was past its share, once the pool was 3/4 full. But a share shrinks as others fill the pool,
and modest tenants may fill it to 13/16.

## Fix

A charge remembers how much it grew by while the share would not have allowed that. Only 32 MiB of such growth closes a tenant's sockets.

## Test

`test_neighbours_that_fill_the_pool_close_no_pipeline_with_a_write` in `tests/clients/bugs/test_neighbours.py`.
`test_neighbours_that_fill_a_relays_pool_close_no_pipeline_with_a_write`, beside it, shows what is left and is expected to fail.

## Cost

Each such tenant can take 32 MiB more before it loses connections. One with about 500 sockets that fill up while the pool is full still does, and its clients may then send their pipelines again.

## What failed

The second fix of B89 at first had the same fault: it closed any slow reader of the largest tenant. It now closes none whose client could repeat a write.

Still open, as in 0.4.0: the trunks' rule (`is_crowding_others`) closes a tunnel of any tenant that is past its share once the pool is 7/8 full, whoever filled it. The model that read the change
made redis-py write twice in that way, through a relay with about 2,000 slow readers. No fix was built. That rule is the last guard of the cap, so many tenants must not each be allowed more.
