# B1106: a move beside S3 writes deadlocked the host

## Found by

The model that checked a record of requests under faults, on hosts with four threads.

## How it showed

All of a host's tenants hung, with `/health`, and SIGTERM did not end it. It showed in 3 of 7 runs of a minute. No release had it.

## Cause

B822's fix looked up the generation's notes by borrowing the tenant's phase, within a transaction that already had it borrowed. A change of phase that queued between the two borrows blocked the second, and waited for the first. A hung host's stacks showed it.

## Fix

The notes are reached through a pointer of their own, and the phase's comment forbids the second borrow.

## Test

`pytest tests/clients -k B1106` runs the race for ten seconds. It cannot force it, and was not seen to fail without the fix. The simulator has one thread, so it cannot show it.

## Cost

None.
