# B600: A job took half its input for the whole

## How it showed

`keelbox exec -- sh -c 'cat >part; mv part whole'` replaced a good file with half of one if `keelbox exec` was killed, or if its input was a connection that was reset.
In a like script, 11 of 20 jobs saw the end of their input before their SIGHUP. A job that ignores that signal always did.

## Cause

Only `keelbox exec` held the pipe's writing end, so any end of that process looked like the end of the input. `keelbox run` kills its program first, and a job had no such rule.

## Fix

The run keeps the pipe open too, until the client says that the input has ended, or no reader is left. A client whose input fails has the job's group killed.

A job that ignores SIGHUP would then wait for ever, and killing every such job would also kill `nohup` jobs that never read their input. So every 5 s, `sandbox/starved.rs` looks in `/proc` for a thread that sleeps in a read, `poll` or `select` of that pipe, or an `epoll` that watches it. It kills that process's group and the job's.
It misses a job that spins on a read that does not block, and sees nothing where a container withholds a debugger's rights.

## Test

The tests marked B600 in `tests/clients/test_run_control.py`.

## Cost

A look through `/proc` every 5 s. That was not timed.
