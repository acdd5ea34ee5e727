# B921: a link led to a run that had lost its volume

## Found by

The model that tested programs.

## How it showed

A database's run hung, a plain run looked at its volume, and a new server started. Calls went to the hung run.

## Cause

The switchboard took the first seat with the volume's name.

## Fix

The owner reads the volume's holder for each call, and seats have no names.

## Test

`pytest tests/clients -k B921`, which fails without the fix.

## Cost

One read for each call to a volume, which does not wait for the ledger.
