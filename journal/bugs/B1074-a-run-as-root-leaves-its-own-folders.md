# B1074: a run as root leaves folders that the archiver's service cannot write

## Found by

It was on the list of known bugs, with no script.

## How it showed

After `archive run --once` as root, new folders in another user's archive were root's.

## Cause

Folders are made when they are first needed, by whoever runs.

## Fix

None yet: this is open. Until then, run it as the service's user, or `chown -R` afterwards.

## Test

`pytest tests/clients -k B1074` is expected to fail.

## Cost

None.

## What failed

No fix was tried.
