# B155: SIGTERM cut the output for a slow reader

## Found by

The model that tested programs and S3 after the first fixes.

## How it showed

A program printed 300,000 bytes on SIGTERM and exited 0. A reader that took 10 KB/s got 114,688 of them, and the status was 75. 0.4.0 does the same.

## Cause

A stopping run gives up after 5 s with no progress. Progress was noted after each write, and one write had up to 128 KiB.

## Fix

Output to anything but a plain file goes in pieces of 4 KiB, cut at the end of a line where there is one.

## Test

`test_a_slow_reader_gets_all_that_a_program_says_on_sigterm`, in `tests/clients/bugs/test_run_starts_and_stops.py`.

## Cost

Up to 32 times as many system calls for bulk output to a pipe. Not measured.

## What failed

Watching the pipe's length was weighed: a blocked writer fills it again at once, so it shows nothing.

Still open, as the model that read this fix showed: a reader of 10 KB/s is cut if the output is a Unix socket. Linux wakes that writer only when three quarters of the buffer have gone. There the socket's
own length does fall, and could count as progress. The test's case with a socket is expected to fail.
