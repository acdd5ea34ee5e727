# B170: a run exited 0 though its output to a vanished peer was dropped

## Found by

The model that tested programs and S3 after the first fixes.

## How it showed

The way to a `--connect` peer was cut. The program wrote 100 KB, closed, worked on for 40 s and exited 0. So did the run, with no message. Had the program ended at once, the status would
have been 125. It is [B26](B26-dropped-output-exits-0.md) by another way, and 0.4.0 does the same.

## Cause

After 30 s we reset the socket of a silent peer. That gives the same error as the peer's own reset, which does not count against the status.

## Fix

The watch remembers that it gave the peer up. That, or the kernel's own time-out, makes the status 125 if bytes were left and the program no longer had the connection.

## Test

`test_bytes_for_a_peer_that_vanishes_give_125_though_the_program_lives_on`, in `tests/clients/test_run_endings.py`.

## Cost

A server that has run for long exits 125 if any client vanished before it had taken an answer that the server had closed.

## What failed

Nothing.
