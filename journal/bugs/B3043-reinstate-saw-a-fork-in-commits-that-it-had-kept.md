# B3043: `reinstate` saw a fork in commits that it had kept

## Found by

A model, testing the archive.

## How it showed

The ledger went back under load and was reinstated. Its newest disks were then put back. `reinstate --yes` said of busy tenants that no head was proved to have the others' writes, and choosing the ledger's gave up acknowledged writes.

## Cause

Keeping commits with no anchor ends their generation at the last anchor that a host had seen. The newest disks had later anchors of those very commits, and descent was proved by slots alone.

## Fix

A segment has one writer, so its commits follow one another. A head therefore has another's writes if its fence begins at that one's version, or later in the same segment. The holders' commits up to there count as its own too.

Hosts remember only the newest fence. So from level 10 each later fence repeats the version that the reinstatement kept, in record format 9. Keeping that one fence in `heads` would have needed no new record, but every reader of `heads` takes two entries of a tenant for a fork.

**Two cases are left,** in which the operator is asked to choose: the kept commits went on in a new segment, or a later reinstatement has kept commits too. Version numbers would settle the first if a generation never used a number twice. That was not proved, and a false proof would give up writes unseen.
A reinstatement that heard every holder has kept all that they had, which was weighed as a proof too. But the newest disks may know of a write that the holders had lost, and it would be given up unseen.

## Test

`a_reinstatement_has_the_writes_of_the_later_anchors_whose_commits_it_has_kept`, in `crates/chain/tests/chain.rs`. `kept_commits_are_proved_after_later_writes_and_other_fences` has the later fences, and `kept_commits_that_went_on_in_a_new_segment_are_proved` is expected to fail.

## Cost

About 60 bytes in each later fence of such a tenant.
