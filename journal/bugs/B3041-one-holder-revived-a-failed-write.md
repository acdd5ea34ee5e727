# B3041: one holder revived a failed write, though both others answered

## Found by

A model, testing the archive.

## How it showed

An upload got `TRYAGAIN`, and all three holders recorded its commit as void. The ledger was lost. One host put its `heads` back and dropped its calls to the other two. `reinstate --yes` kept the commit.

## Cause

Only the holder that offered a commit asked for voids, and it took a peer that was silent for 1 s for one with none. So a partition alone did the same to a holder that had missed the void.

## Fix

From level 10 on, each holder gives the command its voids with its commits. If there are any, the command asks again, and has every holder leave them all out. The enclave that signs the fence refuses a version that it or a holder knows to be void, at any level.

The holder without the record still gets the tenant refused after a forcing, as any holder can with a commit that it has let nobody void. A plain `reinstate --yes` then drops the commit.

## Test

`a_holder_that_hears_no_other_revives_no_commit_that_another_knows_to_be_void`, in `checks/sim/tests/stories/voids.rs`.

## Cost

One more round of the command, for a tenant that has voids and commits beyond its head.
