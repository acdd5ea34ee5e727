# B41: a hung mirror kept heads from the healthy one

## Found by

The model that tested the ledger.

## How it showed

With one mirror paused, the owner was killed 0.35 s after a write and the ledger went back. The other mirror served the old value.

## Cause

One loop told all holders and waited for them all, so each round took the hung one's 500 ms time-out.

## Fix

Each holder is told by a task of its own, in `enclave/src/rewind/holders.rs`.

## Test

`a_mirror_that_hangs_does_not_keep_heads_from_the_other` in the simulator's stories.

## Cost

One idle task for each host that has been a holder. Speed was not measured.

## What failed

Nothing.
