# B630: an idle tenant stayed with a dead clone for minutes

## Found by

`tests/independent/service.py`, in its first run. Its sign-ups leave many idle tenants, where the other checks keep nearly all theirs busy.

## How it showed

A clone was killed just after it had fenced its host's tenants. The host had 19 of them back 4 s after the clone's start. A minute later `status` still showed one more as `fenced`, with no copies. No client got a wrong answer.

## Cause

No log names that tenant, so the clone seems to have died before it told a holder of the fence. An owner then learns of it only from a request, or when it reads its heads again, which takes 1 to 3 minutes.

## Fix

A host that finds any tenant lost to a clone reads its heads again 8 s later.

If the clone told nobody of any fence, and none of those tenants gets a request, it still takes up to 3 minutes. Only more frequent reads by every host would shorten that, and no client is waiting.

## Test

`a_host_that_has_lost_one_tenant_to_a_dead_clone_soon_finds_the_idle_ones_too`, which fails without the fix.
