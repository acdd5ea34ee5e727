# B819: keys vanished amid a transaction as others expired

## Found by

The model that tested many threads.

## How it showed

The same `KEYS` twice in one `MULTI` gave two answers.

## Cause

`step_tally` raised the time before which keys are hidden, and did not count that as a write. A transaction that had let go of the lock was therefore not started over.

## Fix

`Access::report_expired` does both, for the tally and for transactions that only read.

## Test

`a_transaction_starts_over_if_a_tally_hides_its_key`, in `resp/src/commands/tests/time.rs`.

## Cost

Each step of a tally, which is 4,096 keys, may make the tenant's concurrent reads run again.
