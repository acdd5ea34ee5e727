# B660: a failed restore left a part of its copy on a mirror

## Found by

`test_a_restore_that_runs_out_of_room_leaves_nothing`, once, on a busy machine. The same program then passed 36 runs of 36.

## How it showed

The mirror listed a leftover of 11 MiB with the reason "a restore has stored it, and has not ended". It was still there after 30 s. Such a leftover goes only after the tenant's next anchor.

## Cause

A restore sends a mirror up to 16 pieces at once. At the first failure it stopped waiting for the others, and had the mirror remove the segments. The mirror serves requests side by side, so a piece that ran late made its file again. [B592](B592-a-failed-recovery-left-files.md) was the same mistake on the host's own disk.

## Fix

After a failure the sender reads no more pieces, and waits for the answers to those under way. A piece that outlasts its deadline of 10 s can still leave such a leftover.

## Test

`a_restore_that_a_mirror_fails_leaves_no_file_there_though_other_pieces_are_still_being_stored`. It fails without the fix. Its mirror fails syncs, since a full simulated disk did not show the race in three schedules. That the first failure had this cause is inferred from its log.
