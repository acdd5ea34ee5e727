# B711: an order with a long secret made a host panic

## Found by

A model that reviewed the fix of [B691](B691-two-callers-got-one-credential.md), since which a credential's secret comes in the order. No release had this.

## Cause

The host sealed whatever secret it was given. One of 20,000 bytes made the fence too large to parse, and the host panicked as it signed. Nothing refused an empty one either.
Only an operator with its own client could send such an order.

## Fix

A host refuses any secret but 40 hexadecimal digits, before it drains or bars the tenant.

## Test

`a_host_takes_no_secret_that_is_too_long_for_a_fence_or_too_short_to_be_safe`, which panics without the fix.
