# B198: a running restore made its host look silent, and could be discarded

## Found by

Both were leads of the model that tested the operator's tools a third time. The model that tested the manual showed them.

## How it showed

A second restore on one host waited 30 s, and then said that the host had gone silent. `tenant discard` of a crashed restore's leftover also removed the segments of the one that was being run again, which failed.

## Cause

Restores take turns, with no word to one that waits. And until its fence lands, a restore's segments look like leftovers.

## Fix

A restore and a discard take the same turn. After 5 s without it they say that a restore is under way.

## Test

`test_a_restore_that_is_under_way_is_named_to_another`, in `tests/clients/bugs/test_restores.py`. The discard was checked with the finder's script only.

## Cost

A host discards nothing while it restores any tenant.

## What failed

Nothing.
