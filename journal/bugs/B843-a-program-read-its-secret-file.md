# B843: a program could read its `--secret-file`

## Found by

The model that tested the known caveats.

## How it showed

`cat` printed the secret.

## Cause

The sandbox shows the machine's files.

## Fix

Each folder on the secret's path is a folder in memory, with a mount for each of the machine's entries but the secret. Twice a second the run lists those folders, then follows the path again, and only then shows what is new. So the flag's path never leads to the secret, wherever its links are pointed.

A version that was shown before a link led to it is covered within that half second. In a volume of Kubernetes, or a folder that held nothing but the secret, it is never shown. A folder that the run cannot list is behind an overlay, with a layer that takes the name out.

**What is left is a limit.** Until the path leads to a new file, that is only a file of the machine's, which the program is promised within a second. The run cannot know of the link that will be made later, nor the bytes of a secret that it has never had.

## Test

`pytest tests/clients -k B843`, which fails on 0.7.0.

## Cost

A change to the entries of those folders shows up to a second late, and `inotify` does not report a file that is replaced in them. Each entry takes a mount.

**This cost is open, and 0.7.0 did not have it.** Each entry of those folders is on another filesystem than the folder. So `find -xdev`, `cp -ax` and `tar --one-file-system` skip what is in their subfolders. It has an expected-failure test. `git` failed for the same reason, and the run now tells it to cross filesystems.

The fix was kept, since a readable secret is worse: it gives away all of a tenant's data, in every layout. The cost needs a secret inside the tree that is copied, and moving that file ends it.

No way of showing the folder has neither fault. Those tools compare the device numbers of a folder and its subfolder. A lock excludes outsiders only on the machine's own inode (B1240), so the subfolder has the machine's device number. Linux gives a folder that number only if it is on the same filesystem. That leaves two candidates, and neither was built:

| The folder that is shown | Its price |
|---|---|
| The secret's own, with a mount over the file | Linux takes that mount away when the file is replaced, so each new secret is readable for a moment. Landlock could refuse new files, but then all of them, for good. `fanotify` could refuse just the secret, but needs root, and its mark does not follow a program into a mount namespace of its own |
| A stand-in that the run makes on that filesystem | It needs a place there that is writable, and a killed run leaves it behind. Whoever then tidies that place, as in `/var/tmp`, unmounts a running program's files. Below an overlay it does not help |

A second model tried to refute this, and found three more ways. None is free of faults, and none was built:

| Way | Its price |
|---|---|
| Make every folder below a stand-in too, since those tools compare only folders | A mount for each file of the tree, of which Linux allows 100,000. A lock on a folder excludes nobody outside |
| Give the subfolders the stand-in's number through an overlay or FUSE | B1240 returns: their locks are no longer the machine's |
| Change the device number in the answer to `stat` | Every `stat` is stopped, and can fail with `EINTR`, as in B879 |

## What failed

A mount on the file is the obvious way, but Linux detaches it when the file is replaced. Mounting again on a timer leaves a gap. Neither was built.

The first fix mounted on the file's own folder, and knew only Kubernetes's simplest layout. The model that tested the clients read the next secret through a new folder and through three kinds of link.

The second put the whole folder of `/` behind an overlay, which can take out only names that are known at the start. It also caused [B1240](B1240-a-secret-changed-the-files-around-it.md).

The third at first had two more faults, which the model that reviewed the fixes found before any release. A link was mounted on a regular file, so listings called it one. And a folder on the path was unmounted once it was renamed, which emptied it for a program that worked in it. Now its mounts move to a covered place, and stay until it is deleted or 64 later ones have followed. Its own entries are no longer followed there, and `getcwd` gives a path that leads nowhere.
