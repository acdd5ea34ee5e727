# B3240: A job that served a published port exited 0 undelivered

## Found by

A model, by reading.

## How it showed

A job listened on a published port, sent 1 MB and closed. The client left without reading, and the status was 0.

## Cause

A job answered only for the connections that the sandbox made.

## Fix

It also answers for those to a published or served port that had no listener when it began, and has none when it has ended. The program's own clients must not count, or any browser that left would fail a job.

## Test

`pytest tests/clients -k B3240`.

## Cost

In a run with such ports, each job reads the table of connections at its start.
