# B1006: a slow disk hid every stamp

## Found by

The model that tried to break the fix of B801.

## How it showed

With one copy, the ledger went back across a power cut, and the host's reads were slow as it started. It served the old version.

## Cause

A time-out or an error of its own look passed for "no stamps".

## Fix

Unless other holders have answered for every write, a boot waits for its own disk, and fails if that does.

## Test

`pytest tests/clients -k B1006`.

## Cost

None: the boot needs that disk anyway.
