# B1912: A job that left a daemon got 0 for cut output

## Found by

The model that tested the changes to runs.

## How it showed

A job handed its output to a worker of the program's, started a daemon, and ended. The worker wrote half, and was killed. The status was 0. Without the daemon it was 125.

## Cause

[The one look](../a-jobs-status.md) at a job's output comes when its last process ends. A daemon need never end, so nobody looked.

## Fix

If a job ends and leaves processes, the run looks once at the descriptors of the program's processes. If one can write the job's output, the status is 125.

## Test

`pytest tests/clients -k B1912`.

## Cost

One scan for such a job. It gets 125 even if a process that it has left does wait for the program.

The scan misses a descriptor that the program has yet to receive, or that the daemon hands over later. Those count as a worker's death while the job still runs, of which only the program's answer tells.

## What failed

Asking the pipe whether it has a writer, while none of the job's processes has it, would see a descriptor on its way. But a daemon that forks twice can escape a scan, and one that forbids tracing always does, so ordinary daemons would get 125.
