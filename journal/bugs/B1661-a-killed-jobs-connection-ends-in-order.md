# B1661: a killed job's connection ended in order

## Found by

The model that tested the clients.

## How it showed

A job copied its input to a server, by `--connect` or `--link`. The input was cut, and the run killed the job. The server saw an orderly close, and stored half as the whole.

## Cause

Linux closes a killed process's sockets in order. The gate allowed for that at a restart and at the run's end, but not at the two kills of a job.

## Fix

Before the kill, the run stops the processes, and sets `SO_LINGER` 0 on each socket that only the killed have: `crates/run/src/sandbox/kill.rs`.

## Test

`pytest tests/clients -k B1661`.

## Cost

The kill waits for a look at the sandbox's descriptors. That needs `pidfd_getfd`.

## What failed

A restart's sweep was weighed. It also resets what any other process closes meanwhile, and only one can be under way.
