# B1120: a typed password was shown

## Found by

The model that tested the clients.

## How it showed

On a terminal, `keelbox run ... >log` showed what was typed at a prompt for a password.

## Cause

A program got a terminal for its input only if the run's output was one. Otherwise it got a pipe, and could not turn the echo off.

## Fix

It gets one whenever the run's input is the run's own terminal, even in the background. The run looks every 20 ms whether it has been brought forward. Prompts and echoes go to standard error if that is a terminal, and else through a gated stream of their own. If the output is redirected, the real terminal keeps its signals and its output processing, for the rest of a pipeline. `keelbox exec` does the same.

## Test

`pytest tests/clients -k B1120`, which fails without the fix.

## Cost

Such a run now changes the terminal's modes, so SIGKILL leaves it with no echo. A run that starts in the background gives its program a terminal with the default modes, since the real one then has the shell's. The fix also caused B1124.

## What failed

Copying the program's modes to the real terminal was weighed. Both terminals would then echo, unless the inner one had `EXTPROC`, which loses a Ctrl-D that follows unread input.

At first only a run that started in the background looked whether it had been brought forward. The model that reviewed the fixes saw the password after Ctrl-Z, `bg` and `fg`.
