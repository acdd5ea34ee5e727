# B1003: a host inspected a head that it had not checked

## Found by

A model that read the administrator's orders.

## How it showed

By reading, a viewer could make a host panic with a head of its own making.

## Cause

`Order::Inspect` and `Order::Verify` opened whatever version a head named, and the region trusts a version's numbers.

## Fix

The head must be signed with the tenant's own key.

## Test

`a_host_inspects_no_version_that_the_tenants_key_has_not_signed`, in `checks/sim/tests/stories/administrators.rs`.

## Cost

Two signatures are checked for each such order.
