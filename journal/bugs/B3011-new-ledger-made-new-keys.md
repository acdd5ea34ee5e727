# B3011: `init --new-ledger` made new keys if `authority.toml` was missing

## Found by

A model, testing the archive.

## How it showed

It exited 0, and the runbook then said to back the new file up in place of the only key to the archive. `archive recover` later gave a false cause.

## Cause

A folder with no authority was taken for a new fleet's, whatever the flag said.

## Fix

The command fails. `archive recover` first checks that the archive is of this authority. The runbook keeps the old file, and says that a drill's replaces nothing.

## Test

`pytest tests/clients -k B3011`.
