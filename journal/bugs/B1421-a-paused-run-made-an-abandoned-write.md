# B1421: a paused run made a write that its program had given up

## Found by

The model that tested clients.

## How it showed

`keelbox run --records` was paused for 7 s, and its program was not. The program gave a `SET` up after 5 s, and set the key again on another connection. That was acknowledged, and the older write then replaced it.

## Cause

The records port dated input from when it read it, on the ground that a pause cannot reorder a client's requests. That holds only within one connection.

## Fix

The port keeps a pulse, as a host does since [B4](B4-woken-host-runs-an-abandoned-write.md), and refuses a write that may have waited through a pause of 4 s. It has no handshake, so a connection that is accepted just after a pause is dated from the pause's start.

## Test

`test_a_run_that_wakes_makes_no_write_that_its_program_has_given_up`, on an old connection and on a new one.

## Cost

For 0.3 s after such a pause, fresh writes get `TRYAGAIN` too. That includes a program that was paused together with its run.
