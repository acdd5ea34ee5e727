# B1065: a kill beside a lost pack stopped a shard's points

## Found by

The model that tested the operator's tools.

## How it showed

An idle tenant's pack was missing, and an archiver was killed amid a commit. No tenant of that shard got another point. The fix of B829 brought this, so no release has it.

## Cause

With several manifests, a writer went on only from one in which every tenant was whole.

## Fix

It compares which tenants lack objects in each. It goes back only to a manifest in which fewer do. Otherwise it builds on the highest, and leaves the lower ones where they are.

## Test

`a_kill_at_any_request_beside_a_lost_pack_costs_no_other_tenant_its_points` in `crates/archive/src/tests.rs`. The model of the manifests loses no pack, so it does not cover this.

## Cost

Until the damage is mended, each round reads all that shard's pages.

## What failed

Nothing.
