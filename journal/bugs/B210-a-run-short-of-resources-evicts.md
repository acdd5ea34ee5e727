# B210: A run that was short of descriptors or processes evicted the running one

## Found by

A testing model's lead, that a run which gives up with 125 may still take the volume over. The model that worked on volumes ran it down.

## How it showed

A second run with 30 published ports and `ulimit -n 55` exited 125 before its program had started, and the first run was killed. So did one with `ulimit -u 27`.

## Cause

The mount's threads, the streams' sockets and the program's own process are made after the volume has been opened.

## Fix

Before it opens the volume, a run takes 16 descriptors and 32 threads, and gives them back: `crates/run/src/headroom.rs`. Another process under the same limit can still use them up in between.

## Test

The tests marked B210 in `tests/clients/test_run_starts_and_stops.py` raise each limit until a run starts. The one that lowers the limit during the open is expected to fail.

## Cost

A run needs that much room, which is about twice what it uses to start.

## What failed

What is left was first called a limit, since no place can be kept under `ulimit -u`. But the program's process could be forked before the open, and wait. Every thread that a start needs would have to be made early too, which was not built. So it is open.
