# B1284: a replica with no room kept an excused peer out

## Found by

The model that listed the known bugs of 0.7.0, as a lead.

## How it showed

One replica was excused, and another's disk was filled to the last byte. The first did not rejoin, so the group took no writes, though two of its three disks were good.

## Cause

Every peer must sync the returning member's number, and did so by writing a new file.

## Fix

With no room for that, it writes over the old one.

## Test

`pytest tests/clients -k B1284`.

## Cost

None. On a filesystem that copies on write, such as btrfs, that can need room too.
