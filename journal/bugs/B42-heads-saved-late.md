# B42: a host that was killed had not saved its newest head

## Found by

CI, in a fresh clone of 0.4.0.

## How it showed

`an_operator_can_knowingly_keep_the_old_ledger` failed in 2 of 9 runs of its whole target. After the ledger went back and the only host was killed, the host served the stale value.

## Cause

One loop wrote and synced `heads`, and rested 100 ms after either. The first sync came 2 s after the boot. In 36 traced runs the test's last write came 1.35 to 2.00 s after
the boot, and the host was started again 94 to 312 ms after that write. In the one run whose write fell just after the sync, the head was written 101 ms late. In the others
it took 4 to 52 ms. A loaded machine moves the write towards the sync. A slow sync also held up every head behind it.

## Fix

- Syncing has a task of its own, and no write waits for it. A fresh file takes the writes at once as `heads.new`, and a start reads both files.
- Up to a second of quiet counts as rest taken ahead (`seen/rests.rs`). So a quiet host writes at once, and a busy one keeps its old pace.
- A reviewing model then found that a clone on the same disk renames its own file over `heads`, and the first process went on appending to the one with no name. Each write now checks that the named file has grown with it, and otherwise takes in the clone's heads and begins a fresh file.

The file's other tests kill hosts only after those have refused, which is a second or more after the last write.

## Test

`a_quiet_host_writes_a_head_at_once_though_it_has_just_written_another` in the simulator's stories, `test_a_sync_that_hangs_keeps_no_head_off_the_disk`, and `test_heads_are_saved_after_a_clone_has_shared_the_disk`. The test that failed is unchanged.

## Cost

No format changes. A burst of writes on a quiet host makes up to ten more small writes to `heads`. Speed was not measured.

## What failed

None of the 36 traced runs failed, so the cause rests on their timings. Writing the head before the reply would close the gap altogether, but puts the owner's disk back on the path of
every write. So a kill within milliseconds of a reply can still be forgotten, as the promise says.
