# B276: a quiet witness's trail never expired

## Found by

The test of an audit after anchors have expired, as trails were merged.

## How it showed

With a retention of 1 s and a trickle of writes, `audit` still verified every anchor after a minute.

## Cause

A part of the trail can expire only once its lap has ended, and a lap ended only by its size.

## Fix

A lap also ends when the group has opened a new volume of anchors, which goes by age. The last part of an idle group still waits for two more writes.

## Test

`an_audit_proves_a_receipt_whose_anchors_have_expired`, in `crates/keelbox/tests/fleet/tenants.rs`.
