# B602: `keelbox restart` gave 0 for a worker that died at its start

## How it showed

In a run with no published or served port, `keelbox restart -- python3 missing.py` exited 0, and the run ended a moment later. With a port, the status was 125.

## Cause

It waited only for ports, so with none it answered as soon as the command had been executed.

## Fix

Such a command must last 1 s. One that fails later still passes, since nothing tells a worker that is starting from one that works.

## Test

`test_a_restart_fails_if_a_command_with_no_port_ends_at_once` in `tests/clients/test_run_control.py`.
