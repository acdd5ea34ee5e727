# B195: a former owner answered a login with `FENCED`

## Found by

The model that tested the operator's tools a third time.

## How it showed

After `restore --on` another host, the first login at the idle former owner got `FENCED`. 0.4.0 does the same.

## Cause

That login was how the host learnt that it had been replaced, and a login was routed only once.

## Fix

It is routed again, as a relayed one is, unless the new owner is a clone.

## Test

`test_a_login_at_the_former_owner_follows_a_restore`, in `tests/clients/test_restores.py`.

## Cost

None.

## What failed

One more try was not enough: it could still find the generation that was ending.
