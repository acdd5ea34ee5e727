# B1465: the API could not delete a tenant that the archiver could not store

## Found by

The model that tried to break the fixes of the archive.

## How it showed

The 503 advised `--skip-archive`, which only the command has.

## Cause

The API had no such field.

## Fix

`DELETE /v1/tenants/{tenant}` takes `{"skip_archive": true}`, and the message names both.

## Test

`pytest tests/clients -k B1465`.

## Cost

None.
