# B200: neighbours' slow readers closed a pipeline, and redis-py wrote twice

## Found by

The model that tested the clients.

## How it showed

A tenant ran `INCR` and an `MGET` of 40 MiB in one pipeline, and read steadily. 69 other tenants were then slow with replies of 5 MiB. Its connection was closed, redis-py sent the pipeline again,
and the counter was 2. 0.4.0 did not close it.

## Cause

The first fix of [B89](B89-unread-replies-lock-neighbours-out.md) closed the full sockets of any tenant that held over 32 MiB and was past its share, once the pool was 3/4 full. But a share shrinks as others fill the pool,
and modest tenants may fill it to 13/16.

The trunks had a like rule, as in 0.4.0. A relay dropped the unread replies of any tenant that was past its share once the pool was 7/8 full, whoever had filled it. The model that read the first fix
made redis-py write twice in that way, through a relay with about 2,000 slow readers.

## Fix

A charge remembers how much it grew by while the share would not have allowed that. Only 32 MiB of such growth closes a tenant's sockets.

A relay narrows its tunnels' windows as its pool fills (`carry` in `enclave/src/trunk/mod.rs`), so replies wait at their owners. It drops only what was already on its way and overflows the whole pool. Past 9/8 of the pool it also drops what fills half of a narrow window.

An owner that stopped had its relay open windows of 1 GiB. With 100 relayed clients that left 12 MiB each unread, the relay's pool overflowed, and redis-py wrote twice in 20 to 32 of them.
Each tunnel's window is now widened by 256 KiB at a time, while its tenant could take as much again as it holds (`enclave/src/trunk/end.rs`). The rest waits at the owner.

TLS kept 64 KiB for each full socket, which was charged only afterwards. So about 500 of a tenant's own sockets took it far enough past its share to close them. That buffer is now
paid for first, and a tenant with no room is sent 4 KiB at a time (`shares/src/outlet.rs`).

## Test

`test_neighbours_that_fill_the_pool_close_no_pipeline_with_a_write` and `test_neighbours_that_fill_a_relays_pool_close_no_pipeline_with_a_write`, in `tests/clients/test_fairness_neighbours.py`.
`enclave/src/trunk/tests.rs` has a seeded test of changing windows, and one of what is still dropped.
`test_a_tenants_own_full_sockets_close_no_pipeline_with_a_write` is beside them, and `test_an_owners_last_replies_do_not_overflow_its_relay` is in `tests/clients/test_relays.py`.

## Cost

Each such tenant can take 32 MiB more before it loses connections. An owner that stops waits 19 s for the replies that its relay has no room for. After that it counts as lost.

A relay whose pool is 5/8 full passes 64 KiB of replies to a connection in each round trip to the owner, and from 13/16 on 8 KiB. That holds for quiet tenants too. In the crowd below, a neighbour's `GET` of 512 KiB took
0.06 to 0.31 s, where it had taken 0.03 to 0.04 s.

## What failed

The second fix of B89 at first had the same fault: it closed any slow reader of the largest tenant. It now closes none whose client could repeat a write.

Narrowing in one step, at 13/16, came too late, since the trunks' sockets held tens of MiB by then. In a crowd of 2,360 slow readers that each asked for 512 KiB at once, three runs closed 0, 9 and 315 connections.
The old rule closed 578 and 789 in two runs. With two steps, four runs closed none, and the pool stayed under 353 of its 384 MiB. A burst from many more owners could still overflow it.

At first a narrow window was never dropped. The model that read this took a relay past its `--memory` with 2,700 slow readers: 431 MiB of 400. With the stop at 9/8 it is 203.

That stop is checked only as a frame arrives. With 3,215 readers that stalled first and sent more requests later, 355 MiB were charged to a pool of 156, and the process took 366 MiB of its 400. Before the narrow windows it took 392.
