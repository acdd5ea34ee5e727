# B115: Writers that reached the quota together ended the run

## Found by

The model that tested clients.

## How it showed

32 threads each wrote 10 MiB on a quota of 32 MiB. All were admitted, and the run ended with 75.

## Cause

The check of a write set no room aside.

## Fix

An admitted write holds its room until its pages arrive, its thread writes again, or the file is closed: `crates/run/src/volume/store/promises.rs`.
Writes that begin together with over 3 GiB of room are not checked, so more than that at once can still overdraw.

## Test

`tests/clients/bugs/test_volume_room.py`: `test_writers_that_reach_the_quota_together_are_refused`.

## Cost

None beyond B79's.

## What failed

At first a write that was cut short kept its room. The model that read the fix found that. Before a write is refused, we now forget those whose threads
have gone or sleep in another call, and stores do not count them at all.

One case is open, and new since 0.4.0. The room of a write that was cut short is given back only at the next write, so a `mkdir` before that can get `ENOSPC` with room to spare. It has no test.
