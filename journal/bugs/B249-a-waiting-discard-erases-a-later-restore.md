# B249: a discard that had to wait erased what came later

## Found by

The model that fixed [B248](B248-a-restore-holds-up-other-discards.md), by reading.

## How it showed

`tenant discard` failed while the tenant's owner was away. A segment of a later generation, as a restore stores, then came to that host, and was erased once the owner was back.

## Cause

The host remembered the operator's word for the whole generation, and not which files it was given for. [B198](B198-orders-beside-a-running-restore.md) kept only the order itself from a running restore.

## Fix

The word covers the segments that were there. If others have come, the copy stays and is listed again.

## Test

`test_a_discard_that_has_to_wait_erases_nothing_that_comes_later`, in `tests/clients/test_restores.py`.

## Cost

Such a copy must be discarded once more.

## What failed

Nothing.
