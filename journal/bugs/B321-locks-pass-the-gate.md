# B321: A program's locks on the machine's files show before the gate

## Found by

The model that [tried to break the fixes](../breaking-the-fixes.md) made after 0.5.0.

## How it showed

`keelbox run -- flock /var/tmp/job/lock JOB` ran while the ledger was paused. A process outside got the lock as soon as the job had ended, though its work was not anchored.

| The machine's file or pipe | `flock` and `fcntl` locks | A reader of a named pipe |
|---|---|---|
| In a folder that is bound, under Landlock | Seen | Seen |
| Directly in `/tmp`, with or without Landlock | Seen | Pipes are left out |
| Behind an overlay | Hidden | Hidden |

## Cause

A bind shows the machine's own inodes. The overlays of 0.5.0 had their own. [The design](../home-and-scratch.md#showing-the-rest-of-the-machine) knew that, and took it for a channel that only a
program which means to signal would use. But an ordinary job says "done" by releasing its lock, so R25 does not hold as it is worded. No byte of the program's gets out, and its output and exit still wait.

## Fix

A `flock` on a read-only mount is now output. The seccomp listener stops the call, and it goes on behind a barrier. `keelbox run` keeps a copy of the open file, so a `close` or a death inside
ends no lock. It looks every 20 ms whether the program still has that file, and closes its copy behind the next barrier. Each call first settles those, so a program never meets a lock that it has ended.

The wrong guess was that every lock had to be stopped, which would tax SQLite on the volume several times in each transaction. But the machine's files cannot be opened to write, so `fcntl` gives only
locks to read, and `flock` is the one way to hold a file for a job. It is rare enough to stop everywhere. **What is left is a limit.** It carries no byte and no status, and `kill -9` frees such a lock too, so it never meant "done". Reading shows at once, as reading standard input does: a read lock of `fcntl`, or a named pipe's reader. Stopping those takes every `F_SETLK` and every `open` through the listener, and each could then fail with `EINTR`, as in [B879](B879-a-signal-fails-an-unlock.md). Hiding them takes overlays everywhere.

These were weighed, and not built:

| Way out | Its price |
|---|---|
| Overlays everywhere | [B265](B265-replaced-file-in-a-user-namespace.md) returns. A lock then excludes nobody outside, so a reader of the machine's SQLite file can see half a transaction |
| Hold only the calls at the gate | A `close` or a death releases a lock too |
| Refuse locks outside the volume | SQLite cannot read the machine's databases, and every lock on the volume waits for the seccomp listener |

## Cost

Each `flock` on a file of the machine's takes a round trip to the ledger. Where a container has taken the listener, or forbids `pidfd_getfd` or `kcmp`, the lock shows at once, and the manual says so.

## Test

`test_a_lock_on_a_file_of_the_machines_says_nothing_early`, in `tests/clients/test_run_sandbox.py`. Two more assert the limit: a read lock and a pipe's reader show at once, and the output that follows them does not.
