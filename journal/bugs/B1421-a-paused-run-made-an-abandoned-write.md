# B1421: a paused run made a write that its program had given up

## Found by

The model that tested clients.

## How it showed

`keelbox run --records` was paused for 7 s, and its program was not. The program gave a `SET` up after 5 s, and set the key again on another connection. That was acknowledged, and the older write then replaced it.

## Cause

The records port dated input from when it read it, on the ground that a pause cannot reorder a client's requests. That holds only within one connection.

## Fix

The port keeps a pulse, as a host does since [B4](B4-woken-host-runs-an-abandoned-write.md). If input may have waited through a pause of 4 s, and its client has closed, that connection's writes are refused.
The client is on the same machine, so the kernel shows its close behind unread input. With 16 KiB unread, it counts as closed. A connection that is accepted just after a pause is dated from the pause's start.

## Test

`test_a_run_that_wakes_makes_no_write_that_its_program_has_given_up`, on an old connection and on a new one. A write on a connection that stays open must succeed beside it.

## Cost

Just after such a pause, a long pipeline gets `TRYAGAIN`, and so does a client that shuts its sending side.

A write on a connection that is still open counts as awaited, and runs. It has no order with writes on other connections.

## What failed

The first fix refused every write that might have waited, as a host does. The model that tested the fixes showed that Ctrl-Z and `fg` then failed a program's next write.

The second took 16 KiB of unread input for a close, and never took that back. The model that tested it showed a live connection whose writes then failed for good. A connection now counts as open again once it is silent and answered.

## Still open

A client can give a write up and keep its connection, as ioredis does with `commandTimeout`. That write still runs after the pause, over a newer one. The test has this case as an expected failure.
