# B198: a running restore made its host look silent, and could be discarded

## Found by

Both were leads of the model that tested the operator's tools a third time. The model that tested the manual showed them.

## How it showed

A second restore on one host waited 30 s, and then said that the host had gone silent. `tenant discard` of a crashed restore's leftover also removed the segments of the one that was being run again, which failed.

## Cause

Restores take turns, with no word to one that waits. And until its fence lands, a restore's segments look like leftovers.

## Fix

Restores take turns, and a discard is refused while its tenant is restored on that host. Both say that a restore is under way.

## Test

`test_a_restore_that_is_under_way_is_named_to_another` and `test_a_restore_holds_up_only_the_discard_of_its_own_tenant`, in `tests/clients/test_restores.py`.

## Cost

None.

## What failed

At first a discard took the restores' turn, which [held up every tenant's](B248-a-restore-holds-up-other-discards.md).
