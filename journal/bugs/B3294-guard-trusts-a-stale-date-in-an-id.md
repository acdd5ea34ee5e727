# B3294: after an outage of a day, a deletion by name is not guarded

## Found by

A model, testing the fix of [B3007](B3007-repeated-deletion-deleted-the-next-customer.md).

## How it showed

A tenant was deleted, and the fleet was down for 25 hours. A sign-up for the name was waiting as the ledger started. A deletion by name 2 s later deleted that tenant, in 3 runs of 4.

## Cause

An id's date is only a time that its creation follows, and a group's first answers give the time of its log. The guard takes that date for the creation's.

## Fix

The guard [has no clock any more](../names-and-ids.md#no-day). A deletion by name alone is refused if any other tenant has had the name.

## Test

`pytest tests/clients -k B3294`. It has the outage after the sign-up, where the old guard fails in every run.

## Cost

A tenant whose name was used before needs `--id` to be deleted, for good. Each deletion by name reads its group's list of reused names.
