# B3036: a host whose disk was mended forgot that the ledger had gone back

## Found by

A model, testing the archive.

## How it showed

The only running host that knew of a rewind started once with `heads` unreadable, and was restarted with its disk mended. Nothing was forced, and `heads.unread` was deleted. An overwritten value was served, and a living tenant lost its name.

## Cause

A start took the landmarks of the newest memo of all its files. That memo had been saved from the old ledger, by a process that could not read the other file. A name's voids in the newer file hid those of the older in the same way.

## Fix

A start takes the landmarks of each file's newest memo, and the voids of all. A landmark stays in every later memo until a leader has judged it, and a memo [can no longer fail quietly](B3038-an-unwritten-void-counted-as-synced.md). So the old file may go once a fresh one is synced.

## Test

`a_host_whose_disk_is_mended_gives_the_landmarks_that_it_could_not_read`, in `checks/sim/tests/stories/remembering.rs`.

## Cost

None.
