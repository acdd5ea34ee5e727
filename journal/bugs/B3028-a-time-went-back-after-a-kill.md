# B3028: A file's time went back after a killed `fallocate`

## Found by

A model, testing programs and volumes.

## How it showed

A process was killed in `fallocate`. The file's time, which the program then printed, was up to 120 ms earlier in the next run.

## Cause

Linux dates a file before the call, and sends nothing for a thread that has been killed. The run noted the file when Linux asked for its capabilities, and another process's times took the note away.

## Fix

The run no longer predicts which files were dated. Each sync of the open files reports those whose time has changed. At the last close of a file that could be written, its times are read.

At first they were not read if nobody was known to have written it, or only one thread that still lived. But a thread that is killed in its first write is never known, so 200 of those still showed it.

## Test

`pytest tests/clients -k B3028`.

## Cost

One `statx` for each open file in each collection, with no call to the volume. One lookup, in the next collection, for each file that was open for writing and has been closed.

## What failed

The first fix kept the note until after the next sync. It still failed, since the question about capabilities is not sent for a killed thread either, and Linux then goes on to date the file.
