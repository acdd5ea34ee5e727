# B1260: a recovery at a time failed for tenants that did not yet exist

## Found by

It was on the list of known bugs, with no script.

## How it showed

`archive recover --at` exited 1, however often it was run, if any tenant had been created after that time. It also refused a quiet tenant whose name was used again much later.

## Cause

Nothing dated a creation. So a tenant that did not exist could not be told from one that existed and had no point.

## Fix

An id now has its creation's date, as [B1075](B1075-a-second-recovery-at-a-time-refuses-quiet-tenants.md) describes. Later tenants are named, and left out.
With `--of-hosts` they still fail the command, since its status 0 tells the operator to delete the old tenants.

## Test

`pytest tests/clients -k B1260`.

## Cost

None beyond B1075's. A later tenant that 0.7.0 created still fails the command, since its id has no date.

## What failed

Taking a tenant's first point for its creation lost by reasoning: a large first copy can take hours, and thinning removes early points.

After a step back of the clocks, an id is dated after its own first point. Taking its host's time, if earlier, cured that. It was undone, since an enclave must read no wall clock, as `enclave/tests/hung.rs` demands. The recovery now reads such a tenant's points, and one at or before the time shows that it existed.
