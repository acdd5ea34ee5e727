# B1665: a job takes a stream that was cut inside the sandbox for a whole one

## Found by

The model that tested the clients.

## How it showed

1. A job read from a worker that a restart killed. It exited 0 with half the answer.
2. `keelbox exec -- sh -c 'cat | timeout 600 sink'` was killed, and the sink stored half its input.

## Cause

Only connections that pass the gate are reset at a restart. And SIGHUP goes to the job's own group, so it ends `cat` and not the sink, whose pipe then ends. Plain Linux does the same in both cases.

## Fix

There is one way to kill: stop them all, set `SO_LINGER` 0 on the connections that only they have, and send SIGKILL (`crates/run/src/sandbox/kill.rs`). A restart uses it for what the old command has left. If `keelbox exec` dies before its input has ended, it is used at once on all that is below the job's shepherd, with no SIGHUP.

A server that dies of the SIGTERM itself is already held at its exit, for B1125, so its connections are made to reset there. [The design](../one-way-to-kill.md) has the races.

## Test

`pytest tests/clients -k B1665`.

## What failed

0.8.0 sent SIGHUP, and then read in `/proc` every 5 s who slept on the input. That missed any reader behind a pipe. [B1661](B1661-a-killed-jobs-connection-ends-in-order.md)'s way would reset the first, but not if SIGTERM itself kills the server. SIGHUP to all of a job's processes would end the second, but also the daemons that it has started.

## Cost

Such a job runs no clean-up, and its daemons die. Pipes and Unix sockets have no reset, so a process that is spared still reads an ordinary end from those.
