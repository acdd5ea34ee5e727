# B260: One stalled run kept the same user's other runs from starting

## Found by

A run of CI on another machine, which refused the work that had just passed twice here.

## How it showed

`test_more_files_may_be_mapped_than_one_process_may_open` starts a run with a limit of 128 descriptors. It exited 125: `cannot set up the sandbox: Too many references: cannot splice`.

## Cause

Each order that had to hold up no other sent a socket of its own to the sandbox's first process. While that process was stopped or slow, up to about 280 of those waited in the channel.
Linux counts such descriptors for all processes of a user, and refuses any sender whose own `ulimit -n` is below the sum. A run sends a few as it starts, and one for each client of a published port.
In CI, a test of [B23](B23-zeros-in-an-append.md) had stopped a sandbox beside this test. With the usual limit of 1,024 it would take four stalled runs.

A probe that sent one descriptor every 5 ms under rising limits showed over 256 waiting, during just that test.

## Fix

Those orders now share one channel and carry a number, so they send no descriptor: `crates/run/src/sandbox/flusher.rs`. That also ends a fault that was only read: if the first process had no room for
the socket, it did the order in line and answered on the wrong channel.

The descriptors that a run must still send wait up to 10 s if other programs have used the room up. Then the message names the cause.

## Test

`test_a_stall_of_one_sandbox_keeps_no_other_run_from_starting`, in `tests/clients/test_volume_order.py`, failed with CI's very message before the fix.
`test_a_run_waits_while_its_user_has_too_many_descriptors_in_sockets`, in `test_run_starts_and_stops.py`, tests the wait. The test that failed in CI is unchanged.

## Cost

Three more threads in each run. Not timed.

## What failed

The first guesses were the test of [B212](B212-many-punches-end-the-run.md), and the one with 30 published ports. The probe cleared both. Waiting alone would not have been enough, since that stall lasts over 13 s.
With a limit of 128 the new test once passed without the fix, so it uses 80.
