# B1075: a second recovery at a time refuses quiet tenants

## Found by

The model that tried to break the fixes of disks, records and the archive.

## How it showed

A fleet was recovered and archived, and then recovered to a time before its first loss. Each tenant with no point after that time was named and refused. 0.7.0 recovered all. `tenant recover` still takes a chosen point.

## Cause

B1062's check takes a tenant's own successor for another customer.

## Fix

None yet: this is open. B1062's fix stays, since its bug gave one customer another's data.

## Test

`pytest tests/clients -k B1075`, which is expected to fail.

## Cost

None.
