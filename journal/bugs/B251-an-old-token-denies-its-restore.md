# B251: the repeat of an earlier release's restore said that nothing had changed

## Found by

The model that tested the operator's tools a fourth time.

## How it showed

A restore landed under 0.4.0, and the command was repeated after the upgrade. It said that the token was not made for this backup, and that nothing had changed.

## Cause

Since [B47](B47-used-token.md) a token must have its backup's mark, which was checked before the chain was looked at.

## Fix

A token without the mark is sought in the chain too. The command names the slot of the restore that has used it, and says that it may be from before 0.5.0.

## Test

`test_a_used_token_does_not_pass_for_another_backup`, in `tests/clients/test_restores.py`.

## Cost

Such a repeat still exits 1. Nothing says which backup an old token was for, so exiting 0 would bring B47 back.

## What failed

Nothing.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: it concerns only an upgrade from an older release. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
