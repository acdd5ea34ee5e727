# B153: a killed writer left new bytes under an old time

## Found by

The model that tested programs and S3 after the first fixes.

## How it showed

A process on a volume got SIGTERM inside a `write`. The run showed the file's new time, and exited 0. The next run showed the new bytes with the time from before, so `make`,
`rsync` and `aws s3 sync` took the file for unchanged: 20 files of 20. 0.4.0 does the same.

## Cause

The kernel dates a file that it writes, and sends the time in a call of the writer's. It marks the file clean first, and drops the call if its sender is dying. That is also the root of
[B29](B29-a-kill-fails-anothers-call.md), whose notes said that the stored time could be "a little older". It could be older by any amount.

## Fix

A file is noted when its bytes change at another time than its stored one, and the note goes when the kernel sends a time. Before any output leaves, and twice a second, the
sandbox's first process is asked for the times of the files that are still noted. So the stored time is the one that was shown.

A call can be killed before it has changed any byte. So a file is noted already when the kernel asks for its capabilities, which it does just before it dates it.

## Test

`test_a_file_keeps_the_times_that_a_killed_process_gave_it`, in `tests/clients/test_volume_order.py`.

## Cost

One `stat` for a file whose last write crossed a tick of the kernel's clock. Not measured.

## What failed

Dating each write as it arrives was weighed and not built. The kernel sends no time for a second write in one tick, so the next run would often show another time than this one, with no kill.
