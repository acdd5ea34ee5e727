# B3300: After a hang-up, a slow consumer stored half its input

## Found by

A model, testing the fixes of runs.

## How it showed

A pipeline got SIGHUP. The consumer was 7 s behind, under a shell with a trap, and replaced a good file with about 1 MB of 50.

## Cause

[SIGHUP counts for 5 s](../a-cut-input.md), and its age was taken when the end was read. The feeder was blocked until then.

## Fix

A thread waits for the pipe to hang up, which shows while bytes are unread, and judges the end at that moment.

## Test

`pytest tests/clients -k B3300`.

## Cost

One more thread while a piped input is open.
