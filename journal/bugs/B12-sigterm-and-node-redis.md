# B12: SIGTERM makes node-redis reject commands

## Found by

The model that tested Redis clients.

## How it showed

Each of 20 callers had one command rejected with "Socket closed unexpectedly".

## Cause

node-redis sends nothing again, and goes on writing between a close and its own notice of it.

## Fix

A stopping host brings callers to rest by keeping their replies back, and then sends node-redis 5 an error that it has not asked for. On that it keeps
new commands for its next connection. Callers that wait for their replies now see nothing.

**Still open:** a command that is sent while the close is on its way is rejected, though it never runs. A program that sends without waiting always
has some. The host must exit, and node-redis at its defaults has no message that makes it stop writing first.

## Test

`tests/clients/test_pipelines_moved.py`. The streaming case is expected to fail.

## Cost

It rests on how node-redis 5.12 handles such an error. Releases before 5 are not sent it.

## What failed

Sending the last replies and the close together was not enough.

For the open case, two more ways were read through. node-redis takes an error for one that it has not asked for only while it awaits no reply, which is never so for a program that streams. And it stops writing only
when the sockets are full, but all that is in them then has to be read and answered, which lets it write again.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: the same clients do the same on Valkey. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
