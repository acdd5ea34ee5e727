# B212: Many unaligned punches at once end the run (open)

## Found by

The model that read the last fix of [B28](B28-shown-and-not-stored.md), which caused it.

## How it showed

400 threads each punched part of a page in a file of their own, with `ulimit -Hn` at 1,024. The run ended with 75. So did 900 threads with 4,096, and 150 with 1,024 did not. 0.4.0 passes.

## Cause

Both edges of each punch are pinned until the next collection, and each pin takes a thread and descriptors. Nothing holds a punch back, and a pin that fails ends the run.

## Fix

None. The fix of B28 stays, since without it a lack of descriptors could give wrong bytes. Punches would have to wait for pins to be freed, without waiting for a collection, which needs their files' locks.

## Test

`test_many_punches_at_once_need_no_more_descriptors_than_the_run_has`, in `tests/clients/bugs/test_volume_pages.py`, is expected to fail.

## Cost

The pins also make 1,500 such punches of one file take 6.4 s in place of 1.0, in one run each.

## What failed

Waking the collector at 16 pins does not bound them. Nothing else was tried.
