# B263: Output to `/dev/tty` was dropped once a program had redirected its streams

## Found by

The model that tested programs and volumes, in plain use.

## How it showed

On a terminal, `exec >log 2>&1 </dev/null; sleep 1; echo done >/dev/tty` printed nothing and exited 0. With more output it hung. 0.4.0 does the same.

## Cause

The outer end of a terminal reads `EIO` while nobody has the inner end open, and the gate took that for the end.

## Fix

The sandbox's first process keeps the controlling terminal open until it exits.

## Test

`test_a_program_that_has_redirected_all_its_streams_still_has_its_terminal`, in `tests/clients/test_run_wrapper.py`.

## Cost

None.

## What failed

Nothing.
