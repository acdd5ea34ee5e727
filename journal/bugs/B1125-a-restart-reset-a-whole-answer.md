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

Two threads are traced, if there are two. One was not enough: the model that tried to break the fix had a second thread run a helper, close its answer and exit, and a third of those answers were reset. The traced thread had stopped for SIGCHLD, the exit moved it on to its last stop, and passing the signal ended that stop. Linux cannot be told which stop to end. So the tracer takes a second thread first, and then checks the stop: if the exit slips in after the check, the second thread keeps the files open.

It is a limit where Linux lets nobody trace: under a debugger, or in a container that forbids it. The client then gets every byte and a reset. Linux closes a socket at an exit just as for `close`, so the command must be stopped before its exit. The other guess would make half an answer look whole (B877).

That limit is a choice, and no proof. A second model found another way to stop it: the seccomp listener could take `exit_group(143)`, and each call that sends SIGTERM. It was not built. A filter lasts for the program's life, so a signal could fail those calls at any time, as in [B879](B879-a-signal-fails-an-unlock.md).

## Test

`pytest tests/clients -k B1125`. Where nobody may trace, it asserts that every byte comes, and allows a reset after them.

## Cost

While the command stops, each signal to those threads passes through the tracer, and even an ignored one can interrupt a wait.

## What failed

Trusting every command that handles SIGTERM was weighed. Some raise it again amid an answer.

Tracing every thread was weighed too. The end of each waits for a list, which a pool of thousands would feel.
