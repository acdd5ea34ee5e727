# B630: an idle tenant stayed with a dead clone for minutes

## Found by

`tests/independent/service.py`, in its first run. Its sign-ups leave many idle tenants, where the other checks keep nearly all theirs busy.

## How it showed

A clone was killed just after it had fenced its host's tenants. The host had 19 of them back 4 s after the clone's start. A minute later `status` still showed one more as `fenced`, with no copies. No client got a wrong answer.

## Cause

No log names that tenant, so the clone seems to have died before it told a holder of the fence. An owner then learns of it only from a request, or when it reads its heads again, which takes 1 to 3 minutes.

## Fix

A host that finds any tenant lost to a clone reads its heads again 8 s later.

The clone may have told nobody of any fence. But the ledger's list of hosts says when two runs of one were heard together, so a host also reads its heads 8 s after that mark has gone from its own entry.
The mark now lasts 3 s, where it lasted 1 s, since a host reads the list every 2 s.

A clone leaves no mark if the original is paused for all its life. So a host reads its heads after each pause of its own too. It now reads them at once in all these cases, and again 8 s later.

**A part is open.** A clone that never reaches the first group leaves no mark either. Then it still takes up to 3 minutes, or a request.

## Test

`a_host_soon_finds_the_idle_tenants_that_it_has_lost_to_a_dead_clone`, and `pytest tests/clients -k B630`.

## Cost

Two reads of a host's heads after each such sign, or each pause of over 0.4 s, and at most two in 8 s.
