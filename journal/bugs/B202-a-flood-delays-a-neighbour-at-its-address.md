# B202: a neighbour at a flood's own address misses its time to connect

## Found by

The hostile host. The list of known bugs had it in 4 runs of 46.

## How it showed

In 4 of 50 fresh seeds of `keelbox hostile --only greedy`, on a busy machine, a quiet neighbour took over 3 s to connect or log in. Its open connections had no error. Seeds 3844730521 and 2911782823 are two of them.

## Cause

Not traced. The neighbour and the flood both come from 127.0.0.1, so they share one source's turns until they have logged in.

## Fix

None.

## Test

`keelbox hostile --seed 3844730521 --copies 3 --duration 20s --only greedy`, on a busy machine. No test in CI shows it.

## Cost

None.

## What failed

Nothing was built.
