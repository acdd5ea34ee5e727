# B3018: a second recovery emptied the first one's file of secrets

## Found by

A model, testing the archive.

## How it showed

Two runs of `archive recover` overlapped. One exited 0 with 30 secrets in the file, and the other then left it with none.

## Cause

A run dropped every line with a name that had been free at its start.

## Fix

It drops only lines that it read before it read the heads. A lock for the whole run was rejected, since a run that hangs would then stop the next.

## Test

`pytest tests/clients -k B3018`.
