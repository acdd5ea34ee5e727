# B115: writers that reached the quota together ended the run

## Found by

The model that tested clients.

## How it showed

32 threads each wrote 10 MiB on a quota of 32 MiB. All were admitted, and the run ended with 75. After the first fix, eight threads with 500 MiB each did the same on 3,200 MiB.

## Cause

The check of a write set no room aside. And with over 3 GiB of room no write was checked, though any number can begin at once.

## Fix

An admitted write holds its room until its pages arrive, its thread writes again, or the file is closed: `crates/run/src/volume/store/promises.rs`.
Before any call is refused, the writes whose threads have gone or sleep in another call are forgotten. Stores do not count them at all.

While room is ample, a write is checked when the kernel asks for its file's capabilities, as it does before each one: `volume/fuse/room.rs`. Linux ignores an error there. So a write that
does not fit is told that the file has some, and their removal fails with `ENOSPC`.

## Test

The tests marked B115 in `tests/clients/test_volume_room.py`.

## Cost

Each write reads its caller's call in `/proc`. [The costs](../volume-fixes-cost.md) has the figures.

## What failed

At first a write that was cut short kept its room, and then it kept it from every call but a write. The model that read the fix found both.

Making every write ask for attributes, as near the quota, took an overwrite of 4 KiB from 34 µs to 58. Counting 2 GiB for each write that had not been looked at would have refused writes that fit.
