# B1469: a time with a hyphen was taken for an offset

## Found by

The model that tested the operator's tools.

## How it showed

`--at 2027-01-09T02-20` was read as 02:00 at -20:00, which is 20 hours later.

## Cause

The standard allows an offset after a bare hour.

## Fix

That form is refused.

## Test

`a_moment_means_what_was_typed_or_is_refused` in `crates/keelbox`.

## Cost

None.
