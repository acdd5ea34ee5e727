# B255: a huge `--timeout` was a panic

## Found by

The model that tested the operator's tools a fourth time.

## How it showed

`--timeout 584000000000y` aborted a command.

## Cause

The time was added to the clock, which overflowed.

## Fix

A command waits a hundred years at most.

## Test

`test_the_longest_timeout_is_no_panic`, in `tests/clients/test_operator_commands.py`.

## Cost

None.

## What failed

Nothing.
