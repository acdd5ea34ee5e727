# B710: a tenant's change could take an older head for its result

## Found by

A model that reviewed the fix of [B650](B650-a-rotation-gave-a-reinstated-secret.md), and asked what else can change a head's secret.

## How it showed

In the simulator, a command read the tenant's head, and the ledger was then put back to before the last change. `rotate-secret` succeeded with the secret that the previous rotation had ended.
The revocation of a credential succeeded with no fence, so the credential would have worked again once the newest disks were back.
If the ledger had lost the whole tenant, the command said that it had been deleted.

## Cause

`Admin::amend` sends its order, reads the head again, and asks only whether that head looks right: another secret, or another generation without the credential. An older head can.
Suspending, resuming, adding a credential and setting a quota go through the same loop.

## Fix

The command fails, and says that the ledger has gone back, if a host keeps a tenant that the ledger no longer has, or if the new head's ancestors show that it does not follow the fence that was read before. A head of a later era is still taken, since a reinstatement may leave a fence behind.

A head names only its newest ancestors. Where those do not reach back far enough, `Admin::require_descent` reads the ledger's fences, and fails unless they prove descent.

## Test

`checks/sim/tests/stories/amendments.rs`. Its first three tests fail without the fix, and the last has the long fork.

## Cost

A command may read the ledger's fences as well. That was not timed.
