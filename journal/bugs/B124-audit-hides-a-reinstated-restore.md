# B124: `audit` hid a restore that was reinstated

## Found by

The model that tested the operator's tools.

## How it showed

A restore gave up writes, the ledger went back to before it, and `reinstate` kept it. `audit` listed no restore.

## Cause

It looked for restores only among the ledger's own fences, and not among the ancestors that a reinstatement carries.

## Fix

A reinstatement that descends from a restore which no earlier fence knows is listed among the restores, and the text says that it brings one back.

## Test

`a_restore_that_the_ledger_lost_is_shown_where_it_was_reinstated` in `crates/admin/tests/audit.rs`.

## Cost

None.

## What failed

Nothing.
