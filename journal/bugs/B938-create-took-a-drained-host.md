# B938: `create --host` took a drained host

## Found by

The model that tested the operator's tools.

## How it showed

It succeeded on a drained host, and said `unavailable` for a revoked one.

## Cause

Only a move looked at those marks.

## Fix

Both go through `Admin::open_place_of`, which refuses either.

## Test

`test_a_drained_or_revoked_host_is_refused_a_new_tenant`, in `tests/clients/test_sign_ups.py`.

## Cost

None.

## What failed

Nothing else was tried.
