# B134: `reinstate` sees a fork across 0.3.0's fences

## Found by

The model that tested the operator's tools.

## How it showed

The ledger went back to before several fences that 0.3.0 had made. The chain never forked, yet `reinstate --yes` exited 3. After `--keep`, an older receipt was `unprovable`.

## Cause

Those fences name no ancestors, 0.3.0's hosts kept only their newest head, and the ledger has lost the fences in between. So nothing that still exists proves descent.

## Fix

None. `reinstate NAME --keep HEAD` mends each tenant.

## Test

`test_a_rewind_across_an_earlier_releases_fences_needs_no_choice`, which is expected to fail.

## Cost

None.

## What failed

A default by generation numbers is the rule that lost writes in 0.3.0, so it was not tried. A host could read the whole history once after the upgrade, which would help only if the ledger goes back later than that.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: it concerns only an upgrade from an older release. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
