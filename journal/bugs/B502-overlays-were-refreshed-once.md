# B502: a program saw the machine's new files behind an overlay only in its first half second

## Found by

`test_files_that_the_machine_adds_or_replaces_are_seen`, on a machine so busy that the test made its change after the first refresh.

## How it showed

A program that had looked for a file in a folder under `/tmp` or `/dev/shm` never saw it come, or never saw it replaced. The manual promises that within a second.

## Cause

An overlay forgets its names when it is reconfigured. The request lacked the flag `ro`, so it asked for a writable overlay. Linux drops the names, refuses, and then fails every later call on that descriptor. The error was ignored.

A folder that came after the start has its own overlay, and a fresh descriptor each time. But it was refreshed only when `/tmp` itself had changed.

The first guess was that the refreshing thread was slow under load. An experiment to measure that waited 0.6 s before its change, and failed every time.

## Fix

The request sets `ro`, and late folders are refreshed every time.

## Cost

Names behind an overlay are now really looked up again twice a second. That was not timed.

## Test

`test_files_that_the_machine_adds_are_seen_every_time`.
