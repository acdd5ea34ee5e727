# B1490: a script that drained a set passed its limit of work

## Found by

The model that tried to break the fixes to records.

## How it showed

A script that emptied a set of 10,000 by `SSCAN s 0` and `SREM` got `ERR`. One `SREM` amid a script's scan also made that start again. No release did this.

## Cause

After a removal, [B862](B862-sscan-misses-members.md)'s fix made the transaction's scans go by names. Each began at the first name, and so had to pass all that the transaction had deleted.

## Fix

Such a scan goes by slots again. If a removed member could go back to a slot that the scan has yet to reach, the transaction forgets that set's old slots.

## Test

`pytest tests/clients -k B1490`.

## Cost

One narrow case of B862 is open again. See its page.

## What failed

Keeping both scans right by slots was rejected: the slots below a cursor are full, so a member that goes back there moves another out.
