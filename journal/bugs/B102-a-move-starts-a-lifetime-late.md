# B102: a move starts a lifetime late

## Found by

The model that tested Redis.

## How it showed

A move starts a lifetime 450 ms late.

## Cause

A lifetime's start is stored up to 2.5 s after its write. A move before then left the new owner to start it at the last anchor.

## Fix

Before a generation is drained on purpose, for a move, a fence or a stop, the sweeper is called to store the starts at once.

## Test

`test_a_move_does_not_start_a_lifetime_late` in `tests/clients/test_operator_promises.py`.

## Cost

Such a change begins two round trips later if a lifetime has just been set, and at most 0.5 s later. The tenant is served meanwhile. A lifetime that is set within those round trips can still start about that much late.

## What failed

Nothing.
