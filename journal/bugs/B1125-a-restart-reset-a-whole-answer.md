# B1125: a restart reset a whole answer

## Found by

The model that tested the fixes.

## How it showed

On SIGTERM a server finished its answer, closed the connection, and raised the signal again or exited with 143. All of 10 answers ended in a reset. No release had this bug.

## Cause

Since B877's fix, status 143 resets all that was open in the last list of connections. That list was some milliseconds old.

## Fix

A restart traces the old command, and holds it at the start of its exit, before Linux closes its files. The last list is made then.

The tracer is a thread that keeps the sandbox's privileges, so the command may have changed its user or forbidden tracing. It takes any thread that still lives, and comes back after an `open` with `O_DIRECT` has needed its place.

It stays open where Linux lets nobody trace: under a debugger, or in a container that forbids it. The client then gets every byte and a reset. Linux closes a socket at an exit just as for `close`, so only a tracer can tell the two apart, and the other guess would make half an answer look whole (B877).

## Test

`pytest tests/clients -k B1125`.

## Cost

While the command stops, each signal to its first thread passes through the tracer, and even an ignored one can interrupt a wait.

## What failed

Trusting every command that handles SIGTERM was weighed. Some raise it again amid an answer.

## Still open

The model that tried to break this fix had a second thread run a helper, close its answer and exit 143. About a third of such whole answers were reset, against 1 of 32 before the fix. It suspects that `pass_stop` releases the exit's stop for a stale SIGCHLD. This has no test yet.
