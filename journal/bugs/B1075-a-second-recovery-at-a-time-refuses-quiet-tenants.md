# B1075: a second recovery at a time refuses quiet tenants

## Found by

The model that tried to break the fixes of disks, records and the archive.

## How it showed

A fleet was recovered and archived, and then recovered to a time before its first loss. Each tenant with no point after that time was named and refused. 0.7.0 recovered all. `tenant recover` still takes a chosen point.

## Cause

B1062's check took a tenant's own successor for another customer. Nothing dated a creation, so it could not tell that the successor came after the time.

## Fix

A new tenant's id holds a time of the ledger's from just before its creation. A recovery passes over each tenant that was created after its time, and fails for a name only if a later tenant may have had it by then.
An id from 0.7.0 has no date. Such a tenant counts as a recovery of the earlier one if its creation's generation and version each follow those of one of that one's points. That guess [proved unsafe](B3620-a-strangers-clone-passed-for-a-recovery.md), and is gone.

## Test

`pytest tests/clients -k B1075`.

## Cost

An id has 64 random bits beside its millisecond, where it had 128. A host that has not heard a group's time for a second asks for it before a creation.
A successor that 0.7.0 made, and that failed over before its first point, still makes its name be refused.

## What failed

Two designs lost by reasoning. A note that a recovery leaves in the archive needs the right to write there, which a drill should not have. A date in the descriptor needs a new format of fence, and would not work in a fleet that is being upgraded.
