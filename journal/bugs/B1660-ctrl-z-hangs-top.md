# B1660: Ctrl-Z in `top` hung the terminal

## Found by

A testing model's lead.

## How it showed

After Ctrl-Z, `top` stayed stopped under `keelbox exec` and `keelbox run`, and the shell did not get its terminal back.

## Cause

Both acted only on a stop by SIGTSTP. `top` handles that signal, restores the screen, and raises SIGSTOP.

## Fix

A SIGSTOP counts too, if the process handles SIGTSTP and has stopped inside a call that sends a signal. A job is then resumed, and a run stops with its program. A stop by another process holds, as before.

## Test

`pytest tests/clients -k B1660`.

## Cost

Such a process that stops itself for another reason is treated as after Ctrl-Z.

## What failed

Resuming after every SIGSTOP was weighed. Nobody could then pause a job.

The call is read from `/proc`, for the first thread only. So the hang remains if another thread raises the signal, or if the run may not trace the process.

It remains too if the process is the child of a wrapper that does not stop by SIGTSTP, as with `nano` under `sh -c`. The model that tested the fix found that. Each has an expected-failure test.
