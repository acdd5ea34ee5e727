# B1910: A rotation uncovered a secret that was mounted as a single file

## Found by

The model that tested the changes to runs.

## How it showed

The secret's file was mounted by itself in a second place, as Kubernetes' `subPath` does. The program could not read it there. Then the file was deleted or replaced in its tmpfs, and the program read the old secret, which still held. It did so as root and as an ordinary user.

## Cause

The sandbox covered that mount with `/dev/null`. A mount rests on the file that is below it, which here is the secret's own. Linux detaches whatever is mounted on a file in other namespaces when that name is deleted. So the cover went, and the mount below it stayed. A folder's cover goes only with an empty folder.

## Fix

Such a mount is unmounted, so nothing lies below. A user namespace may not do that, and there the run does not start, and says to mount the folder.

## Test

`pytest tests/clients -k B1910`.

## Cost

Without root, a secret's filesystem may have no mount of a single file.

## What failed

Showing the folders above such a mount through overlays was weighed. That changes locks and devices around the secret, which [a filesystem for the secret](../a-filesystem-for-the-secret.md) was meant to end.
