# B155: SIGTERM cut the output for a slow reader

## Found by

The model that tested programs and S3 after the first fixes.

## How it showed

A program printed 300,000 bytes on SIGTERM and exited 0. A reader that took 10 KB/s got 114,688 of them, and the status was 75. 0.4.0 does the same.

## Cause

A stopping run gives up after 5 s with no progress. Progress was noted after each write, and one write had up to 128 KiB. On a Unix socket, Linux also wakes a writer only when three
quarters of the buffer have gone.

## Fix

Output to anything but a plain file goes in pieces of 4 KiB, cut at the end of a line where there is one. A change in what a pipe, socket or terminal still holds counts as progress too.
A pipe shows each byte that is read, and a Unix socket each piece.

## Test

`test_a_slow_reader_gets_all_that_a_program_says_on_sigterm`, in `tests/clients/test_run_starts_and_stops.py`.

## Cost

Up to 32 times as many system calls for bulk output to a pipe. Not measured.

## What failed

The first fix had only the pieces. The model that read it showed that a socket's reader of 10 KB/s was still cut.

The second counted a change on either stream, so another process that logged to standard error held up a stop. The model that read it found that. Only a stream that is being written counts now.
