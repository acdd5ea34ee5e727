# B93: A signal at the start left the run unkillable

## Found by

The model that tested programs and volumes.

## How it showed

A run got SIGTERM just after it had opened its volume. Its main thread stayed in a call to its own mount, with the sandbox and the port, until a forced unmount.

## Cause

It asked for the mount's device number with `stat`, which its own threads had to answer. The signal ended those threads.

## Fix

`statx` with `AT_STATX_DONT_SYNC`, which makes no call to the mount.

## Test

`tests/clients/test_run_starts_and_stops.py`: `test_a_run_makes_no_call_to_its_own_mount_as_it_starts`.

## Cost

None.

## What failed

Nothing.
