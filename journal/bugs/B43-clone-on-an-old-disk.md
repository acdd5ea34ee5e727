# B43: a clone on an old disk displaced the working owner

## Found by

The models that tested the ledger and the disks.

## How it showed

With mirrors, a clone that was started on an old copy of the owner's disk took the tenant, and the owner's clients were closed. Nothing was lost.

## Cause

A boot opens the version before it fences, but it also heals. With mirrors, healing always succeeds.

## Fix

A booting process whose disk lacks the version, and whose address is not the fence's, first asks the process at that address. If that serves or boots the tenant, the clone stands down as one that has lost it does.

## Test

`test_a_clone_on_an_old_disk_waits_until_the_owner_is_gone`.

## Cost

A new service between hosts. A host that restarts at a new address opens each region twice, and waits up to 2 s for an old address that hangs if the region needs healing. A plain restart costs nothing.

## What failed

The ledger's silences were not used: after an election they call every run alive, which would slow a fleet's recovery. A clone that advertises the owner's own address is taken for a restart, and still displaces it.
