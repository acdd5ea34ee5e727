# B56: old bundles decided how many copies a tenant got

## Found by

By reasoning, in [an earlier entry](../wrong-ports-and-old-bundles.md).

## How it showed

With an `admin.toml` that does not name `copies`, and hosts that had all kept bundles with one copy, `create` made a tenant with one copy.

## Cause

The fallback took the highest figure in the bundles, which the hosts choose.

## Fix

With such a file, `create` refuses a figure below the default, which is three or every host. `init` writes a file that says.

## Test

`test_old_bundles_do_not_decide_how_many_copies_a_tenant_gets`.

## Cost

A fleet of 0.1.0 that has fewer copies on purpose must run `init` again.

## What failed

An old file still cannot show that a fleet wants more than three, nor can any stale file show a later change.
