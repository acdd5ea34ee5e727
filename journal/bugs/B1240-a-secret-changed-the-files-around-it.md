# B1240: `--secret-file` changed how the files around it were shown

## Found by

The model that reviewed the fixes. It was in no release.

## How it showed

With the secret anywhere in `/var`, a `flock` anywhere else in `/var` excluded nobody outside. The other files of a volume of Kubernetes stayed as they were at the start.

## Cause

The fix of [B843](B843-a-program-read-its-secret-file.md) put the secret's folder of `/` behind an overlay, and froze the folder of its versions.

## Fix

Only the folders on the path are stand-ins. Their other entries are mounted as they would be without a secret, and are followed.

## Test

`pytest tests/clients -k B1240`.

## Cost

As for B843.
