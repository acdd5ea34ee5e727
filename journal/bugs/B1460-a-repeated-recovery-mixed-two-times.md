# B1460: a repeat of an interrupted recovery mixed two times

## Found by

The model that tested the operator's tools.

## How it showed

`archive recover` was interrupted, and run again with `--at`. It exited 0, though 16 of 32 tenants had writes from after that time.

## Cause

It compared times only for tenants that the earlier run had already listed in its file.

## Fix

It compares them for all. A tenant from another point fails the command, and its secret is still listed.

## Test

`pytest tests/clients -k B1460`.

## Cost

None.
