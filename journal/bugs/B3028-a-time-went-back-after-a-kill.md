# B3028: A file's time went back after a killed `fallocate`

## Found by

A model, testing programs and volumes.

## How it showed

A process was killed in `fallocate`. The file's time, which the program then printed, was up to 120 ms earlier in the next run.

## Cause

Linux dates a file before the call, and sends nothing for a thread that has been killed. The run noted the file when Linux asked for its capabilities, and another process's times took the note away.

## Fix

The run no longer predicts which files were dated. Each sync of the open files reports those whose time has changed. At a file's last close, its times are read unless one thread has written it and still lives.

One case is left: a file whose only writer is killed in its first write, and which is closed before the next collection. Covering it would cost a lookup for each file that is opened and not written.

## Test

`pytest tests/clients -k B3028`.

## Cost

One `statx` for each open file in each collection, with no call to the volume. One `readlink` at each last close of a written file, and one lookup if several threads wrote it.

## What failed

The first fix kept the note until after the next sync. It still failed, since the question about capabilities is not sent for a killed thread either, and Linux then goes on to date the file.
