# B1069: a resumed tenant was recovered suspended

## Found by

The model that tested the operator's tools.

## How it showed

Under 0.7.0 a tenant got a point while it was suspended, and was resumed. After the upgrade it got no new point, and was recovered suspended.

## Cause

A tenant that is not suspended had the same mark at levels 7 and 8.

## Fix

From level 8 every mark has the state, so none equals an earlier one.

## Test

`a_point_from_before_level_8_is_never_taken_for_current` in `crates/archive/src/tests.rs`.

## Cost

Each tenant gets one new point after `upgrade finish`. No data is copied again.

## What failed

Nothing.
