# B3610: a file's old times were stored over its new ones

## Found by

A model, testing the fix of [B3028](B3028-a-time-went-back-after-a-kill.md), which caused it. No release has it.

## How it showed

With no fault, a program closed a file, and at once dated it, appended to it or changed its mode. It exited 0, and the next run found the earlier time in about 1% of such files. The bytes were right.

## Cause

The collector reads the kernel's times of each file that was closed, and stored them unless the file's note had changed meanwhile. But a second close left a note equal to the first, and a change of mode left it alone.
There was a third way, found by reading. The kernel takes a time that a program sets only once the volume has answered, so the collector could read the old one after the new one was stored.

## Fix

Notes are numbered. The collector stores nothing unless the time of modification differs, which is rare. It then waits for the file's lock and reads again, and keeps any time that has been stored since.

## Test

`pytest tests/clients -k B3610`. It is a race, so each case tries 1,000 files.

## Cost

An open and a sync for each file whose time differs.
