# B1514: a replica that returned for a moment was excused again at once

## Found by

Repeats of the ledger's tests. `an_excused_member_returns_and_disturbs_nobody` failed 32 of 400.

## How it showed

An excused replica came back, and died within 100 ms. The others excused it without the usual 20 s. That is safe, but a replica that is excused must hear all the rest before it can help.

## Cause

Silence is counted every 100 ms, and the count ran on while the member was excused. A return between two ticks did not reset it.

## Fix

An excused member's silence is not counted.

## Test

`a_member_that_returns_for_a_moment_is_not_excused_again_at_once` tries ten phases of the tick. The old test passed 300 of 300.

## Cost

None.
