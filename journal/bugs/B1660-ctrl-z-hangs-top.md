# B1660: Ctrl-Z in `top` hung the terminal

## Found by

A testing model's lead.

## How it showed

After Ctrl-Z, `top` stayed stopped under `keelbox exec` and `keelbox run`, and the shell did not get its terminal back.

## Cause

Both acted only on a stop by SIGTSTP. `top` handles that signal, restores the screen, and raises SIGSTOP.

## Fix

For 2 s after Ctrl-Z, any stopped process in the group counts: `crates/run/src/sandbox/suspension.rs`. A job is then resumed, and a run stops with its program. Any other stop holds. The key counts even where the terminal makes no signal of it, since `nano` reads it itself.

## Test

`pytest tests/clients -k B1660`.

## Cost

A stop for another reason within those 2 s is treated the same. A program that takes longer needs the key again.

## What failed

Resuming after every SIGSTOP was weighed. Nobody could then pause a job.

0.8.0 read in `/proc` whether the process had stopped inside a call that sends a signal. That missed a second thread, a process that forbids tracing, and the child of a wrapper.
