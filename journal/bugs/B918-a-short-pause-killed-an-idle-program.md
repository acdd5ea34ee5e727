# B918: a short pause killed an idle program

## Found by

The model that tested programs.

## How it showed

A program had an idle connection to `--records`. Its owner was paused for 2 s, and the run exited with 75.

## Cause

The old owner woke and ended the lane. Any piece of a lane counted as an answer, so the run had a position in a generation that left no mark.

## Fix

Only bytes that may hold an answer count. `may_hold_answer` knows the frames that tell a client nothing of the records. A frame's tail can look like those, but its start has counted already, and came after all that it says was applied.

## Test

`pytest tests/clients -k B918`, which fails without the fix.

## Cost

None.

## What failed

Having the owner end the lane with `Unheard` was weighed. A run that had yet to read earlier replies could then send a write twice.
