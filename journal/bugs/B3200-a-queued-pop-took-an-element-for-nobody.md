# B3200: a blocking pop that had waited for its turn took an element for a client that had left

## Found by

A model, testing the limits, as a lead. It was confirmed by reading, and not on a fleet.

## How it showed

In a flood a `BLPOP` can wait seconds for its connection's turn, and its client can close meanwhile.

## Cause

The command ran in the turn that read it, and the close behind it was read only afterwards.

## Fix

A blocking command that has waited for 0.5 s is read past, and does not run if the close is there. One that has not waited still runs, since a client may close its side and go on reading. No other write is cancelled.

## Test

`a_blocking_pop_that_has_waited_for_its_turn_takes_nothing_for_a_client_that_has_left` in `crates/resp/src/conversation/tests.rs`.

## Cost

None. An attempt that a relay has already passed to a flooded owner can still run.
