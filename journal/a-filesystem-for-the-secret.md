# A filesystem for the secret

## The problem

A program could read the `--secret-file` of its own run ([B843](bugs/B843-a-program-read-its-secret-file.md)). Three fixes hid that one name in a filesystem that the sandbox shows, and each was broken by whoever tried: by a new version, a rename, a hard link or a fresh start. The last needed about 600 lines, and still had three tests that were expected to fail.

The cause is that a file's names have no list, and change without a word. A filesystem is the one boundary that a rename or a link cannot cross.

## The options

| Option | Result |
|---|---|
| Follow the names, as 0.8.0 did | A new name is readable until the next look. The folders on the path become mounts, which breaks `cp -x` and `git` |
| Leave out whichever filesystem holds the file | That may be `/` or `/home` |
| Demand a small filesystem of any kind | An overlay, a FUSE mount or a network's shows the same bytes under another device |
| **Demand a tmpfs or ramfs of its own** | Chosen. systemd and Kubernetes give one already |
| Drop the flag | A run could no longer change its secret without a restart |

## The details that mattered

- Nothing marks a tmpfs as made for secrets. A count of entries alone would accept a nearly empty `/run` or `/tmp`, so those are listed by name too.
- Mounts are found by device, so a second mount, or one of a subfolder or of the single file, is covered too. They are covered and not unmounted, since a user namespace may not unmount what it inherited. That proved wrong for a single file, whose cover Linux can drop ([B1910](bugs/B1910-a-rotation-uncovers-the-secret.md)).
- The path may be pointed elsewhere later. The run knows which devices the sandbox shows, and takes no next secret from one.
- A fresh start inherits the devices, so it hides the filesystem even if the file has gone. That is what made [B1663](bugs/B1663-a-fresh-start-cannot-read-its-files.md) safe to fix.

## What it costs

A secret in a plain file is refused, and a user with no right to mount needs a service manager to make the tmpfs. Neither systemd nor Kubernetes was run: the tests lay out a tmpfs as they do.
