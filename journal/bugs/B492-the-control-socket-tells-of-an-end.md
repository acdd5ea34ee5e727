# B492: the control socket told of a program's end before the gate

## Found by

The model that tested early answers and `keelbox exec`, by reading.

## How it showed

With the ledger paused, the program ends. `keelbox exec` and `keelbox restart` say at once that no run is there. Whoever takes that to mean that the work is done may rest on changes, or early answers, that are then lost.

## Cause

Confirmed. The listener was closed when the program ended. Published ports already stayed open until its last barrier.

## Fix

It stays open as long as they do. A client that comes meanwhile is told that the run is ending, behind a barrier.

## Test

`test_the_control_socket_does_not_tell_of_the_programs_end_early` in `tests/clients/test_run_beside.py`.
