# B1125: a restart reset a whole answer

## Found by

The model that tested the fixes.

## How it showed

On SIGTERM a server finished its answer, closed the connection, and raised the signal again or exited with 143. All of 10 answers ended in a reset. No release had this bug.

## Cause

Since B877's fix, status 143 resets all that was open in the last list of connections. That list was some milliseconds old.

## Fix

A restart traces the old command, and holds it at the start of its exit, before Linux closes its files. The last list is made then.

It stays open for a command that cannot be traced: one that has changed its user, forbids tracing or has a debugger. So it does if its first thread ends early, or opens a file with `O_DIRECT` while it stops, which needs the tracer's place. The client then gets every byte and a reset. That is less harmful than B877, where half an answer looked whole.

## Test

`pytest tests/clients -k B1125`. Two cases fail without the fix, and the untraceable one is expected to fail.

## Cost

While the command stops, each signal to its first thread passes through the tracer, and even an ignored one can interrupt a wait.

## What failed

Trusting every command that handles SIGTERM was weighed. Some raise it again amid an answer.
