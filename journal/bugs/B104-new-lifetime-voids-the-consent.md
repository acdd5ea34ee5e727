# B104: a lifetime that has just begun voids the consent to a restore

## Found by

The model that tested the operator's tools.

## How it showed

A restore was asked for just after a `SET` with `EX`. The token was then not valid, though the tenant had written nothing since.

## Cause

A lifetime starts when its write is published, and the sweeper stores that time in a later commit. It does so even while the tenant is kept still.

## Fix

The request to keep still first calls the sweeper, as a move does since [B102](B102-a-move-starts-a-lifetime-late.md), and waits for it.

## Test

`test_a_lifetime_that_has_just_begun_voids_no_consent` in `tests/clients/test_operator_promises.py`.

## Cost

Two round trips for that request.

## What failed

Putting that commit off would have changed lifetimes, since the timeline forgets their starts.
