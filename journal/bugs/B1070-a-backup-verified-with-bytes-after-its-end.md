# B1070: a backup verified with bytes after its end

## Found by

Reading the code.

## How it showed

`verify-backup` passed a file to which anything had been added. After `>>` in place of `>`, that is a newer backup, which a restore ignores.

## Cause

Reading stopped at the signed end.

## Fix

Verifying also requires that the file ends there.

## Test

`pytest tests/clients -k B1070`.

## Cost

None.

## What failed

Nothing.
