# B104: a lifetime that has just begun voids the consent to a restore (open)

## Found by

The model that tested the operator's tools.

## How it showed

A restore was asked for just after a `SET` with `EX`. The token was then not valid, though the tenant had written nothing since.

## Cause

A lifetime starts when its write is published, and the sweeper stores that time in a later commit. It does so even while the tenant is kept still.

## Fix

None. Asking for the restore again, a few seconds after the last such write, works.

## Test

`test_a_lifetime_that_has_just_begun_voids_no_consent`, which is expected to fail.

## Cost

None.

## What failed

No fix was built. Putting that commit off would change lifetimes, since the timeline forgets their starts. The request should instead wait for the sweeper, which the enclave has no way to ask.
