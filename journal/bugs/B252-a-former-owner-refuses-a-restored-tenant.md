# B252: a former owner went on refusing a restored tenant

## Found by

The model that tested the operator's tools a fourth time.

## How it showed

A refused tenant was restored `--on` another host, and the command exited 0. For up to 1.3 s its former owner still answered `REFUSED`, which `keelbox run` takes for final. 0.4.0 does the same.

## Cause

That host learnt of the fence only at its next try to boot the tenant.

## Fix

The command tells the former owner, as `delete` and `reinstate` do, and waits until it no longer refuses.

## Test

`test_the_former_owner_no_longer_refuses_a_tenant_that_is_restored_elsewhere`, in `tests/clients/test_restores.py`.

## Cost

A restore on another host waits 2 s longer if the former owner hangs.

## What failed

The wait ends after 10 s, since the restore is done by then. A former owner that the command cannot reach, or whose try to boot takes longer, answers `REFUSED` until its next try.
