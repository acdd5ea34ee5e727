# B1241: a restart right after a deploy ran the old release

## Found by

The model that fixed B843.

## How it showed

A program's file was replaced, and `keelbox restart` exited 0 with the old code running. That took a file behind an overlay: below `/tmp`, or anywhere on a kernel with an older Landlock.

## Cause

An overlay remembers names, and was refreshed only twice a second.

## Fix

The view of the machine is refreshed before each new command and each job.

## Test

`pytest tests/clients -k B1241`.

## Cost

Each start waits for that, for at most 5 s.
