# B156: a deadline that was told changed with no write

## Found by

The model that tested the core.

## How it showed

One client sent `TIME` and `PEXPIRETIME k` while another's `SET k v PX 1000` was under way. Later it was told a deadline 22 ms later, or 1.5 s later if the ledger had stalled.

## Cause

A lifetime with no start yet was taken to begin at the time that the reader already had, and that guess was told and not stored. `EXPIRE` with `GT` or `LT` compared with the same guess.

## Fix

The reader asks the ledger for the time again, which gives the lifetime its start, and stores the deadline as any `TTL` does. Meanwhile the tenant's writes ask for the time before
they set a lifetime, or a key that is renewed all the time would never be found with a start.

## Test

In `tests/clients/test_expiry_promises.py`:

- `test_a_deadline_that_is_told_while_its_write_is_under_way_stands`
- `test_a_key_that_is_renewed_without_a_pause_still_tells_its_deadline`, which guards the fix's second half

## Cost

One more round trip for that reader, and for each lifetime that is set while it waits.

## What failed

Storing the guess was ruled out by reasoning: the reader's time can be from before the `SET` was sent, and no lifetime may start then.
