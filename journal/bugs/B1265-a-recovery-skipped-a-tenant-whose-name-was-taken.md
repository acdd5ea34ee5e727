# B1265: a recovery silently skipped a tenant whose name was taken

## Found by

The model that tested the operator's tools.

## How it showed

In the new fleet, a sign-up took a lost tenant's name and was archived. `archive recover` then exited 0, and said nothing of the lost tenant.

## Cause

The living tenant was in the archive, so the name was taken not to be lost.

## Fix

The command fails for a name if the archive has another tenant of it, which this ledger never had, and which was not found deleted before the living one was created. A living tenant that the command's file lists is exempt.

## Test

`pytest tests/clients -k B1265`.

## Cost

A second run with a new file now fails for the tenants that the first made, even after they are archived. It always did before that.

## What failed

Nothing.
