# B264: On Linux 6.12, an `exec` beside a refused write stopped the run for good

## Found by

The model that tested programs and volumes, on Debian's 6.12 under qemu. The fix of [B115](B115-writers-pass-the-quota-together.md) had caused it, and 0.4.0 does not have it.

## How it showed

Near the quota, two processes retried a write while others wrote a file and called `exec`. Within 3 s every call and all output stopped, five times of five, and SIGTERM did nothing. Linux 7.3 never showed it.

## Cause

To free the room of writes that were cut short, a refusal read `/proc/TID/syscall` of their threads, under the volume's lock. That read waits for the process's `exec`, which on 6.12 closes and unmaps files meanwhile, and so waits for us.

## Fix

The refused call has those threads looked at on another thread, with no lock held, and waits at most 1 s for that: `forget_ended_writes`, in `crates/run/src/volume/mod.rs`. The only other read of that file is of the caller's own thread, whose process cannot be that far into an `exec`.

## Test

`test_an_exec_beside_a_refused_write_holds_nothing_up`, in `tests/clients/test_volume_room.py`. On 6.12 it hung before the fix and passes now, as does the finder's script, four times of four. It cannot fail on 7.3.

## Cost

A refusal can take up to 3 s longer if an `exec` closes the very file that is being written.

## What failed

Two simpler tests passed without the fix. Closing a clean file does not wait for us, so the `exec` must let go of a dirty mapping, or of a file that another process is writing.
