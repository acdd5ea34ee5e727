# B75: expired keys fail reads

## Found by

The model that tested Redis. The model that tested the ledger.

## How it showed

Expired keys fail reads and `WATCH` when there is no mirror, or the ledger is full.

## Cause

By reading, and not yet confirmed: Those reads write: `resp/src/keyspace/mod.rs:154,343,421`, `batch.rs:353`; `generation.rs:261`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_key_that_expires_with_no_mirror_fails_no_read` in `tests/clients/bugs/test_stalled_reads.py`
- `test_many_expired_keys_fail_no_listing_or_watch` in `tests/clients/bugs/test_stalled_reads.py`
- `test_an_expired_key_fails_no_read_while_the_ledger_is_full` in `tests/clients/bugs/test_stalled_reads.py`

## Cost

None yet.

## What failed

No fix has been tried.
