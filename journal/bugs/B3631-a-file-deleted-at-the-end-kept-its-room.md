# B3631: a file that was deleted as its program ended kept its room

## Found by

A model, testing the archive. Release 0.9.0 does the same.

## How it showed

A program wrote 150 MiB, deleted the file, and exited 0. In 17 of 42 runs the tenant went on using that room, and other volumes got `ENOSPC`, until a run opened that very volume.

## Cause

A deleted file is freed when the kernel lets go of it, which may be after the mount's end.

## Fix

After the last collection, the run empties every deleted file. It keeps their inodes, as the kernel may still send their times.

## Test

`pytest tests/clients -k B3631`.

## What is left

A run that is killed still leaves them to whoever opens its volume next.
