# B873: a fresh start took half an input for the whole

## Found by

The model that tested programs.

## How it showed

An import read its lines from standard input. After a failover the new program found that at its end, and the run exited 0 with most lines missing.

## Cause

The run had read the input ahead, and started afresh without it.

## Fix

`gate/input.rs` counts what has been read. A file is wound back by that much. If any byte came from a pipe or socket, the run exits with 75. A terminal goes on, since a person sees the notice.

## Test

`pytest tests/clients -k B873`, which fails without the fix.

## Cost

A run that is fed through a pipe no longer starts afresh. Three tests steered their program through one, and now use a terminal.

## What failed

Failing only if the program had left some input unread was weighed. But a program has buffers of its own, and the last lines' effects are just what was lost. Replaying a pipe from memory has no bound, and would repeat commands that had been answered.
