# B1462: `can-stop` ignored a group that was about to be taken

## Found by

The model that tested the operator's tools.

## How it showed

While the ledger was being spread, one new machine was down. `can-stop` said yes of the next replica, whose stop left a group with no majority.

## Cause

The caller's file said that this replica had given the group up, and it still ran it.

## Fix

A replica counts as running a group until that group's member is known at the new machine's address.

## Test

`pytest tests/clients -k B1462`.

## Cost

None.
