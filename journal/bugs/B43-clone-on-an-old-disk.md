# B43: a clone on an old disk displaced the working owner

## Found by

The models that tested the ledger and the disks.

## How it showed

With mirrors, a clone that was started on an old copy of the owner's disk took the tenant, and the owner's clients were closed. Nothing was lost.

## Cause

A boot opens the version before it fences, but it also heals. With mirrors, healing always succeeds.

## Fix

Before a boot that nobody has ordered first heals, it asks the process at the fence's address. If that is another one, and serves or boots the tenant, the clone stands down as one that has lost it does.

## Test

`test_a_clone_on_an_old_disk_waits_until_the_owner_is_gone`.

## Cost

A new service between hosts. A restarted host whose region needs healing makes one more call, which takes up to 2 s if the old address hangs. A plain restart costs nothing.

## What failed

The ledger's silences were not used: after an election they call every run alive, which would slow a fleet's recovery.

The first fix opened the region once more to see whether it needed healing, and so asked only if the address was not its own. A clone that advertised the owner's address got past it.
