# B843: a program could read its `--secret-file`

## Found by

The model that tested the known caveats.

## How it showed

`cat` printed the secret.

## Cause

The sandbox shows the machine's files.

## Fix

`--secret-file` must lie on a tmpfs of its own, and the sandbox covers every mount of that filesystem. With the file anywhere else the run does not start, and says to move it: `crates/run/src/secret.rs`. [The design](../a-filesystem-for-the-secret.md) has the options.

## Test

`pytest tests/clients -k B843`.

## Cost

A secret in a plain file beside the program is refused. A copy in some other file is readable, as the manual says.

## What failed

A mount on the file is the obvious way, but Linux detaches it when the file is replaced. Mounting again on a timer leaves a gap. Neither was built.

The first fix mounted on the file's own folder, and knew only Kubernetes's simplest layout. The model that tested the clients read the next secret through a new folder and through three kinds of link.

The second put the whole folder of `/` behind an overlay, which can take out only names that are known at the start. It also caused [B1240](B1240-a-secret-changed-the-files-around-it.md).

The third, in 0.8.0, showed each folder on the secret's path entry by entry, and followed the path twice a second. A new version was readable until the path led to it, and `cp -x` skipped the folders beside the secret. It at first had two more faults, which the model that reviewed the fixes found before any release. A link was mounted on a regular file, so listings called it one. And a folder on the path was unmounted once it was renamed, which emptied it for a program that worked in it. Now its mounts move to a covered place, and stay until it is deleted or 64 later ones have followed. Its own entries are no longer followed there, and `getcwd` gives a path that leads nowhere.
