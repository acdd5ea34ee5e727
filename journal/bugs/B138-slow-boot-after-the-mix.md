# B138: hosts can take 11 s to serve again after a kill

## Found by

The model that measured [what the fixes cost](../cost-of-0.5.0.md).

## How it showed

`scripts/bench mix` ends by killing and restarting its hosts. That boot took 11.4, 11.3 and 0.33 s, where 0.4.0 took 0.31 to 0.43. After `peak` it took 0.3 s every time. No answer was wrong.

## Cause

Not traced. It is new since 0.4.0.

## Fix

None yet.

## Test

None but that benchmark, since speed is not tested.

## Cost

None yet.

## What failed

No fix has been tried.
