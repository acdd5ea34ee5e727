# B1023: no operator could be revoked while one ledger group was down

## Found by

The model that tried to break the fix of B839.

## How it showed

`admin revoke` timed out, and the operator kept all its power over the other groups. No release has this.

## Cause

The command first ended the spares, which waited for every group.

## Fix

The spares are ended first only if every group answers at once, and only the first group is waited for. Otherwise that comes after the revocation. The command fails until both are done, and the spares work until it has been run again.

## Test

`pytest tests/clients -k B1023`.

## Cost

None.

## What failed

Nothing.
