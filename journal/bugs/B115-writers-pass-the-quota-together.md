# B115: writers that reached the quota together ended the run (open in part)

## Found by

The model that tested clients.

## How it showed

32 threads each wrote 10 MiB on a quota of 32 MiB. All were admitted, and the run ended with 75.

## Cause

The check of a write set no room aside.

## Fix

An admitted write holds its room until its pages arrive, its thread writes again, or the file is closed: `crates/run/src/volume/store/promises.rs`.
Before any call is refused, the writes whose threads have gone or sleep in another call are forgotten. Stores do not count them at all.

## Test

The tests marked B115 in `tests/clients/bugs/test_volume_room.py`. `test_huge_writers_that_begin_with_ample_room_are_refused` is expected to fail.

## Cost

None beyond B79's.

## What failed

At first a write that was cut short kept its room, and then it kept it from every call but a write. The model that read the fix found both.

Writes that begin together with over 3 GiB of room are not checked, so more than that at once can still overdraw and end the run. Checking would slow every write of
a program that has a few files open for writing by a factor of two to four, and was not tried.
