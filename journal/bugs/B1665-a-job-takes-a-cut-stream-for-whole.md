# B1665: a job takes a stream that was cut inside the sandbox for a whole one

## Found by

The model that tested the clients.

## How it showed

1. A job read from a worker that a restart killed. It exited 0 with half the answer.
2. `keelbox exec -- sh -c 'cat | timeout 600 sink'` was killed, and the sink stored half its input.

## Cause

Only connections that pass the gate are reset at a restart. And SIGHUP goes to the job's own group, so it ends `cat` and not the sink, whose pipe then ends. Plain Linux does the same in both cases.

## Fix

It is open.

## Test

`pytest tests/clients -k B1665`, which is expected to fail.

## What failed

These were weighed, and not built. [B1661](B1661-a-killed-jobs-connection-ends-in-order.md)'s way would reset the first, but not if SIGTERM itself kills the server. SIGHUP to all of a job's processes would end the second, but also the daemons that it has started.

## Cost

None, since nothing was changed.
