# B1463: `archive forget` failed in a full store beside a busy archiver

## Found by

The model that tried to break the fixes of the archive.

## How it showed

It exited 1 with `ENOSPC` in 2 runs of 5. A repeat worked.

## Cause

By reading, it gave up as soon as it found no reserve to release, though an archiver was using that room for the moment.

## Fix

It waits for room, for up to 10 s in all.

## Test

`pytest tests/clients -k B1463`.

## Cost

In a store that stays full, it fails 10 s later.
