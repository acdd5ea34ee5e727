# B1645: no deletion waited for an archiver that could not open its archive

## Found by

The model that tested the operator's tools.

## How it showed

An archiver was restarted while its store hung. `tenant delete` exited 0, and the writes since the last point were gone.

## Cause

An archiver spoke to the ledger only once its archive was open.

## Fix

If the opening takes over a second, or fails, it speaks under one name that stands for every unopened archive. No point ever has that name, so a deletion waits until it has been silent for 10 s.

## Test

`pytest tests/clients -k B1645`.

## Cost

After a slow or failed start, the next deletion waits 10 s. An archiver that its unit keeps restarting in vain stops deletions that lack `--skip-archive`.

## What failed

At first one mistyped `archive run` made the hosts report a lag, and below level 8 stopped deletions. An unopened archive now counts only in the ledger, and so only from level 8 on.
