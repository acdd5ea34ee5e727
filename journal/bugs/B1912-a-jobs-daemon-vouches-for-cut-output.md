# B1912: A job that left a daemon got 0 for cut output

## Found by

The model that tested the changes to runs.

## How it showed

A job handed its output to a worker of the program's, started a daemon, and ended. The worker wrote half, and was killed. The status was 0. Without the daemon it was 125.

## Cause

[The one look](../a-jobs-status.md) at a job's output comes when its last process ends. A daemon need never end, so nobody looked.

## Fix

If a job ends and leaves processes, the run looks once at the descriptors of the program's processes. If one can write the job's output, the status is 125. So it is if the output is still open and any descriptor waits in one of the program's sockets, which `scm_fds` in `/proc` shows. The first look is repeated twice a second while the output stays open, since the daemon can lend it too.

## Test

`pytest tests/clients -k B1912`.

## Cost

Those scans, for such a job. It gets 125 even if a process that it has left does wait for the program.

What is left is a worker that gets the output from the daemon and dies between two looks. That is a worker's death while the job still runs, of which only the program's answer tells. No look can settle it: a worker that has written all and is then killed leaves the same bytes, and closes the pipe in the same way.

## What failed

Asking the pipe whether it has a writer, while none of the job's processes has it, would see a descriptor on its way. But a daemon that forks twice can escape a scan, and one that forbids tracing always does, so ordinary daemons would get 125.
