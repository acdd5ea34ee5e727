# B1442: a run without root could not change its own files of another group

## Found by

The model that tested the clients.

## How it showed

Root filled a volume and said `chown -R app .`. In app's own run, writes then failed with `EACCES`, and `rm` and `mv` with `EOVERFLOW`.

## Cause

A user namespace that is made without root maps one user and one group. Linux refuses every change to an inode with any other id.

## Fix

The volume shows such a run's own files with its group. The stored group stays, and an owner's rights do not depend on it.

**Another user's file is a limit,** which the manual states. It cannot be removed from the run's own folder, nor written if its mode allows that. A run of root's can remove it or give it away.

## Test

`pytest tests/clients -k B1442`. The test of another user's file asserts the error, and the way out.

## Cost

Such a program cannot see that its file has another group.

## What failed

Showing every file as the user's own was weighed. The program could then read and change what root has kept from it, unless the volume checked all permissions itself.
