# B888: a forcing was dated 1970

## Found by

The model that tested the ledger.

## How it showed

After all of a group's disks were lost, `status` and `audit` said that it had been forced on 1 January 1970. With one old disk they gave the time of that disk.

## Cause

The record takes the time of its entry, which comes from a majority's estimates. No follower has one until that entry is applied.

## Fix

An entry that records a forcing takes the time that a majority of the wall clocks have reached. No estimate is ever behind that.

A group with no history takes two orders, and one entry could record both. Those are now reported as one forcing.

## Test

`pytest tests/clients -k B888`.

## Cost

None. Records that are already misdated stay so.
