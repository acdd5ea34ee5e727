# Quotas, and a ballast that somebody else eats

The disk tests had run on a memory disk and on tmpfs. `scripts/test-filesystems` runs whole fleets on ext4, XFS and btrfs. Its
power cut is the filesystem's own shutdown call, which drops the journal and every unsynced page.

## A quota

`statvfs` does not show a user's quota or a btrfs qgroup, so a host at its quota saw plenty of room and kept its ballast.

| Option | Verdict |
|---|---|
| Ask with `quotactl` | Exact for ext4 and XFS, and blind to btrfs. The test kernel had no such quotas, so it could not have been tested |
| Remove the ballast on `EDQUOT` | Tenants' own writes would use its room at once, as the disk still looks empty |
| **Count the free space from the point at which a write failed** | The reserve, the ballast and cleaning then work unchanged. A trial allocation every ten seconds finds a raised limit |

Only the btrfs qgroup and the memory disk's quota have been tested. A replica has no such logic: at a quota it fails its
writes, drops what its peers say has expired, and starts again.

## The ballast

A host used to remove its whole ballast as soon as it saw the disk nearly full. On ext4 a test then failed once in two runs:
the program that was filling the disk had not finished, and took the ballast's room as well. Deletes failed from then on.

The ballast now only counts as free at that point, so the policy above it sees the same numbers. The file is cut by half when
a write is about to need the room. A program that keeps trying still wins in the end, but an idle host gives it nothing, and a
busy one gets several rounds of deletes first.

## A reader beside a healed write, on btrfs

A review saw two healed writes in 309 fail. This is not fixed, but it can be reproduced. A script copied the steps of `write_over` and of
`block_by_block_if_bad`, and healed 300 files on btrfs, each with one bad block that an earlier read had cached in a large unit.

| | Writes that failed | Files with a good block replaced by zeros |
|---|---|---|
| Nothing else reads the file | 0 | 0 |
| Another descriptor reads it all the while | 0 | 21 |
| The same, and a block counts as bad only if an `O_DIRECT` read of it fails too | 6 | 0 |

The likely cause is that the reader caches the bad unit again, between the dropping of the cache and the second try. Zeros fail authentication, so they are
damage that is healed in its turn, and an only copy is never written this way. The direct read helped only once its buffer had been touched beforehand.
A whole fix needs that read, and a write that is tried again while its two end blocks read well directly.
