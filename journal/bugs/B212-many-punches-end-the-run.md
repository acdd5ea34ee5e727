# B212: Many unaligned punches at once end the run

## Found by

The model that read the last fix of [B28](B28-shown-and-not-stored.md), which caused it.

## How it showed

400 threads each punched part of a page in a file of their own, with `ulimit -Hn` at 1,024. The run ended with 75. So did 900 threads with 4,096, and 150 with 1,024 did not. 0.4.0 passes.

## Cause

Both edges of each punch are pinned until the next collection, and each pin takes a thread and descriptors. Nothing holds a punch back, and a pin that fails ends the run.

## Fix

A pin no longer has a socket of its own: see [B260](B260-descriptors-on-their-way.md). Its thread has its own table of descriptors, so no limit counts its pipe, and that pipe
has room for one page. The code is in `crates/run/src/sandbox/flusher.rs`.

A pin still takes a thread until the next collection. If none can be started, the run ends with 75, as it does for any other thread that it needs.

## Test

`test_many_punches_at_once_need_no_more_descriptors_than_the_run_has`, in `tests/clients/test_volume_pages.py`.

## Cost

With the pins as they were, 1,500 such punches of one file took 6.4 s in place of 1.0, in one run each.

## What failed

Waking the collector at 16 pins does not bound them. Holding punches back until pins are freed would wait for a collection, which needs their files' locks.

Making each pin's table straight from the process's own was given up before it was built. Linux first copies at least 64 descriptors, and closing the copy of a file's can need
the lock that the punch holds.
