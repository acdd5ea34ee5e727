# B1902: a process in a long `fallocate` could not be killed

## Found by

The model that tested the fix of [B1809](B1809-mariadb-cannot-start-at-its-quota.md).

## How it showed

`fallocate -l 1G` was sent `SIGKILL` after a second. It died four seconds later, with the whole gigabyte taken. The wait grows with the size, and the run's output waits as long. It was in no release.

## Cause

The filling ignored every signal, so that a program with a quick timer would finish. And Linux cannot end a thread whose call a FUSE server has begun.

## Fix

Once the call has been interrupted, each step looks in `/proc` for a pending `SIGKILL`, which is what Linux makes of a fatal signal. The call then fails, and gives its room back. It looks at each step because the kernel tells only of the first signal.

## Test

`pytest tests/clients -k B1902`. B1903's second test has the quick timer.

## Cost

One read in `/proc` for each MiB, after a signal. A signal that dumps core, or one whose handler would exit, still waits.
