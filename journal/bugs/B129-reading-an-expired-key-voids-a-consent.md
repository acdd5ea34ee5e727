# B129: reading an expired key voids a consent

## Found by

The model that tested the operator's tools.

## How it showed

`WATCH`, or a bare `GETEX`, of an expired key voids the consent to a restore.

## Cause

`WATCH` deleted an expired key, and so did any command that might have written but did not.

## Fix

That of [B75](B75-expired-keys-fail-reads.md): a transaction that has only deleted expired keys is undone, whatever its commands were.

## Test

`test_reading_an_expired_key_voids_no_consent` in `tests/clients/test_operator_promises.py`.

## Cost

A `DEL` of a key that has expired leaves it to the sweeper.

## What failed

Nothing.
