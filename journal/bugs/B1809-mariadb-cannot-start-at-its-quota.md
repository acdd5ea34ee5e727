# B1809: MariaDB died at its quota, and could not start again to delete anything

## Found by

A model that tested as a user.

## How it showed

MariaDB filled a quota of 250 MiB, and died. It died again at each start, so no row could be deleted. On an ext4 disk of that size it reports a full table, and goes on.

## Cause

A database takes its room first, with `fallocate`, and treats a failed write into that room as fatal. A volume's `fallocate` only checked for room, and every write needed room for all its bytes, even over bytes that were charged already.

## Fix

`fallocate` stores zeros in the holes of its range, so the quota is charged at once. If it fails half-way, the file gets its old size back. The first draft forgot that another thread's append can arrive meanwhile, and would have cut that off. Reading found it.

A write that finds no room gets a second look. The run reads its offset from the caller's files in `/proc`. If the file has all those bytes, the write is judged by a second figure from the owner: 64 MiB, less what volumes have added past the quota, and no more than the disk allows.
A true rewrite adds nothing, so each reply renews that room. The figure comes in a new reply, which a run asks for from level 9. Below that level `fallocate` stays as it was, since a charged range that could not be rewritten would be worse.

## Test

`pytest tests/clients -k B1809`, which needs no MariaDB, and fails on 0.8.0. By hand, MariaDB 10.11 now says that its table is full, recovers from a kill at the quota with all its 22,000 rows, and deletes some.
On 0.8.0 it took 41,500 rows before it died, since most of its log had not been charged.

## Cost

`fallocate` takes as long as a write of its range, and a file that is allocated and then written is sent twice. A write that finds no room reads one more file in `/proc`.

## What was rejected

| Way | Why not |
|---|---|
| Let every rewrite through | An inode remembers 16 holes. A write into any other looks like a rewrite, so the overdraft would grow until the run lost its volume. And the run could not tell a full disk from a full quota |
| Count allocated ranges in the inode, and store nothing | The quota is the sum of what is stored. A second kind of charge would have to follow every truncation, punch, deletion and backup |
| Have the owner point all the extents at one stored block of zeros | It would save sending the zeros, but needs a new edit, and still a key for each 16 KiB. It is the next step if `fallocate` proves too slow |
| Let any signal end the filling ([a fatal one does](B1902-a-long-fallocate-could-not-be-killed.md)) | The kernel takes the new size only on success, so each try would start over. A program with a quick timer would never finish |
