# B129: reading an expired key voids a consent

## Found by

The model that tested the operator's tools.

## How it showed

`WATCH`, or a bare `GETEX`, of an expired key voids the consent to a restore.

## Cause

By reading, and not yet confirmed: Those reads write, as in B75.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_reading_an_expired_key_voids_no_consent` in `tests/clients/bugs/test_small_promises.py`

## Cost

None yet.

## What failed

No fix has been tried.
