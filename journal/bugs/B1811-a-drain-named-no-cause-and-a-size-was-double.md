# B1811: a drain waited for room in silence, and a bill's size was double

## Found by

A model that used Keelbox as a hosting service would. It saw each once.

## How it showed

`host drain` waited for five minutes, and then pointed at a list that was empty. The only other disk had under a sixteenth free. Also, `stored_bytes` was briefly double after overwrites, though the guide says that nothing is overcounted.

## Cause

Only the owners heard that no host would book a copy, and the command watched only the heads.

A plain `SET` does not look up what it replaces, so a region's running total is an upper bound until its next checkpoint. `usage` billed that bound. On 0.8.0, writing the same 100 keys twice gave 1,400,753 bytes for 1,000,553. Objects were not affected.

## Fix

A drain that has stood still for 2 s asks each other host for its room, and the owners for their tenants' sizes (`admin/src/room.rs`). If some tenant needs a new holder and fits on none, it fails and gives the figures. It first waits
for silent hosts as before, since they may have room. It needs level 9.

For `usage`, an owner works out the exact total of each tenant that has unfolded commits, as `INFO memory` does. One whose total cannot be had within 5 s is given as `null`.

## Test

`pytest tests/clients -k B1811`, which fails on 0.8.0.

## Cost

`usage` makes one read of each tenant that has been written since its last checkpoint, and that tenant's next 16 commits look up what they replace. It was not timed.

## What is left

`status` and `tenant list` still show the bound. A drain that is held up by the limit on a host's tenants still waits for five minutes.
