# B1914: A probe of a port failed a job

## Found by

The model that tested the changes to runs.

## How it showed

A connection to a `--connect` or `--link` port was opened and closed without a byte, while its peer did not answer. The job waited 10 s and got 125, though nothing was lost, and the run exited with 0.

## Cause

[B1666](B1666-a-job-exits-0-though-its-bytes-were-dropped.md)'s fix waits for every connection that was closed while a job ran, until its peer has taken the close.

## Fix

A connection whose close has reached the gate with no byte before it is not waited for.

## Test

`pytest tests/clients -k B1914`.

## Cost

A job may end before the peer has seen such a connection.
