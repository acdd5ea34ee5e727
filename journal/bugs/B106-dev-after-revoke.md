# B106: `dev` never started again after `host revoke`

## Found by

The model that tested the operator's tools.

## How it showed

The revoked host exited with 78, and `dev` gave up.

## Cause

`dev` took any node's end for a failure, and waited for every host.

## Fix

It reports a revoked host's end and goes on without it. `create-many` gives such a host no tenant.

## Test

`test_dev_starts_again_after_a_host_is_revoked`.

## Cost

None.

## What failed

Nothing.
