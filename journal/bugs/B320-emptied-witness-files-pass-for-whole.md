# B320: A witness's files that have lost their ends pass for whole

## Found by

The model that [tried to break the fixes](../breaking-the-fixes.md) made after 0.5.0.

## How it showed

One replica of three was killed, and six tenants each had 25 increments acknowledged. Then every node was killed, and the `witnessed-N` files of the other two replicas were cut to no
bytes. The group started by itself, all six tenants read 24, and `status` named no lost disk. With all of each file or its second half turned to zeros, two tenants read 24.

## Cause

The fix of [B269](B269-two-empty-replicas.md) finds damage by what the newest intact frame says was durable. Damage that takes the newest frames takes that word with them, however many they are.
A file with no frame at all counts as whole, though a missing file does not.

## Fix

Files with no frame count as missing. After each sync, the number of the newest durable frame is written to the file `synced`. The log had the same fault, so it now keeps its `extent` in a group too.

Neither note is synced, and no answer waits for one. A note is true whenever it reaches the disk, so a late one only finds less. A first version synced them once a second, which put a second sync in the way of the log's.
Noting the number in the log's frames was rejected, since a group with no leader writes none.

## Test

`test_a_group_waits_if_most_of_its_witnesses_files_have_lost_their_ends`, in `tests/clients/test_ledger_disks.py`, and `files_that_have_lost_their_ends_mark_the_disk_until_it_is_repaired`, which cuts both kinds of file at every byte.
