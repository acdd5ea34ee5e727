# B693: a revoked administrator kept its connections to the API

## Found by

The model that tested credentials, browsers and the API.

## How it showed

A viewer made one request and was revoked. Its connection stayed open while it asked for `/health`. It could do no operation, but 2,048 such connections would shut every other caller out.

## Cause

A connection that had once been admitted was never looked at again.

## Fix

It closes, after any reply under way, once the ledger says that its first caller is revoked.

## Test

`test_a_revoked_caller_loses_its_connections`, in `tests/clients/test_api_limits.py`.

## Cost

A proxy that sends several callers' requests on one connection has to open it again.

## What failed

Nothing.
