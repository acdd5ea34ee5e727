# B1280: an only copy was slow to take writes after its disk had recovered

## Found by

The model that tried to break the fixes of disks, as a lead.

## How it showed

It took 5 to 9 s, where 0.7.0 took 1.

## Cause

A generation whose first sync had failed (B1084) looked at the disk's health only when it next checked its files.

## Fix

It waits for the verdict on the disk itself. If no sync has failed, it needs no new boot.

## Test

`pytest tests/clients -k B1086` has the recovery. It does not time it.

## Cost

None.
