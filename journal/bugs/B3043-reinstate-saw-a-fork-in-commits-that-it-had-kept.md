# B3043: `reinstate` saw a fork in commits that it had kept

## Found by

A model, testing the archive.

## How it showed

The ledger went back under load and was reinstated. Its newest disks were then put back. `reinstate --yes` said of busy tenants that no head was proved to have the others' writes, and choosing the ledger's gave up acknowledged writes.

## Cause

Keeping commits with no anchor ends their generation at the last anchor that a host had seen. The newest disks had later anchors of those very commits, and descent was proved by slots alone.

## Fix

A segment has one writer, so its commits follow one another. A head therefore has another's writes if its fence begins at that one's version, or later in the same segment. The holders' commits up to there count as its own too.

Hosts remember only the newest fence. If the tenant has written and then had another fence, or the kept commits went on in a new segment, there is still no proof, and the operator chooses. Closing that needs each remembered generation to carry its version, which changes the format of fences.
A reinstatement that heard every holder has kept all that they had, which was weighed as a proof too. But the newest disks may know of a write that the holders had lost, and it would be given up unseen.

## Test

`a_reinstatement_has_the_writes_of_the_later_anchors_whose_commits_it_has_kept`, in `crates/chain/tests/chain.rs`. The test before it shows what is left, and is expected to fail.

## Cost

None.
