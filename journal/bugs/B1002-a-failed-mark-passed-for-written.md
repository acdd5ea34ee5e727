# B1002: a mark of loss that had failed passed for written

## Found by

A model that read the ledger's store.

## How it showed

Only in the test: after a failed write, a second `LostMark::set` returned `Ok`. A repair could then have hidden the loss from the next start.

## Cause

One flag stood for both "lost" and "the file is durable".

## Fix

They are two flags.

## Test

`a_mark_that_could_not_be_written_is_written_by_the_next_call`, in `crates/ledger/src/store/tests/lost.rs`.

## Cost

None.
