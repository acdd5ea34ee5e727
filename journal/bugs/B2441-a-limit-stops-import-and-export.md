# B2441: `records import` and `export` never finished for a tenant with a limit on requests

## Found by

Copying 3,000 short strings into and out of a tenant with `--requests 300`. Both commands failed after 64 s, with 1,299 and 32 keys copied. Without the limit they succeed.

## Cause

Each of 16 workers sends a pipeline for up to 256 keys, and repeats all of it after any `TRYAGAIN`. A pipeline gets about 2 s of the rate, so each try spent the rate on the same first keys.
By reading, a refusal that began with `ERR` would also have been taken for a fault of its key.

## Fix

After the first refusal for a limit, every worker sends one command or transaction at a time, and repeats only that. A refusal has no effect and nothing is behind it, so a list's pages keep their order.

## Test

`test_an_import_keeps_to_a_limit_that_one_pipeline_is_past` in `tests/clients/test_import_export.py`.

## Cost

A limited copy makes at most 16 requests for each trip to the ledger, which may be under its limit. A copy that is never refused is as before.
