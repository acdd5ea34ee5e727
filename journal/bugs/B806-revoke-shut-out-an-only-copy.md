# B806: `host revoke` shut out an only copy

## Found by

The model that tested the hosts' disks.

## How it showed

With one copy, the command was given while a tenant was moving to that host. It exited 0, and the tenant was then on no host that may run.

## Cause

The heads were read once, before a long check. The check read the old owner's copy, and took its removal for cleaning.

## Fix

The check goes in passes. Each reads the heads again, opens the newest version, and reads only the segments that are new.
While the host runs, a tenant with no mirror that it holds or is being sent stops the command. Such tenants are looked for once more after the revocation.

## Test

`test_revoke_refuses_the_target_of_an_only_copys_move`, in `tests/clients/test_only_copies.py`.

## Cost

One to three more passes, over what was written during the one before.

## What failed

The revocation and a tenant's fence can be in different ledger groups, so they are not one step. A move that begins and ends between the last pass and the revocation is only reported: the command exits 1, and says to keep the disk.
