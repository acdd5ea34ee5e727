# B183: a command exited 0 though its output was lost

## Found by

The model that tested the operator's tools a third time.

## How it showed

`rotate-secret > file` on a full disk exited 0, with the old secret ended and the new one nowhere. `create` and `usage` did the same. 0.4.0 does too.

## Cause

The macro that prints dropped every error, to spare a reader such as `head`.

## Fix

It drops only a broken pipe. Any other failure makes the command exit 1 when it has finished. A secret that is not delivered fails it at once, with the way out.

## Test

`test_a_command_whose_output_is_lost_fails`, in `tests/clients/test_operator_files.py`.

## Cost

None.

## What failed

Nothing.
