# A lasting home, and scratch that hides nothing

## The problem

`$HOME`, `/tmp` and `/dev/shm` were overlays with an upper layer in memory. A write there worked, and was gone at the next run
([B296](bugs/B296-state-outside-the-volume-went-back.md)). That is the very rollback that Keelbox is sold against. The rule now is that a write lasts or fails, unless
it is to something that the program itself made in a folder that is named for being temporary.

Only the winners below were built. The others were ruled out by reasoning.

## Where the home folder is kept

| Option | Verdict |
|---|---|
| Read-only | Safe, but npm, pip and many others stop at their first cache |
| `HOME=/volume`, or a folder in it | The volume may be a work tree, where `git add -A` commits the keys and `git clean` deletes them. `git clone URL .` wants it empty |
| A second volume | Two sessions and two orders of changes, so a crash no longer leaves one prefix, and a takeover can get one of them |
| A second root in the same filesystem | One session, one order, one barrier. Quota, backup and delete need no new code |

The second root has a fixed inode number, so the superblock keeps its layout, and a volume of format 1 gains one row as it is opened. The number is 2^52 and not the
largest, since JavaScript would round that. Its owner is the volume's, not the caller's: root may be the first to look into a user's volume after an upgrade.

It is mounted by binding a name in the volume's root that is too long for any file to have. A lookup needs a server, and the volume is served only after the first process
has given up its privileges. So one thread keeps them until then. The rehearsal's preview answers that lookup without a fetch.

It is not mounted over the user's own home folder, where Python or Node may be installed. Shims and `PATH` have full paths, but rustup and Python's user packages start from `HOME`, so
their variables are set. `CARGO_HOME` is not: cargo writes its registry there, and finds its subcommands by `PATH`.

## Scratch

| Option | Verdict |
|---|---|
| An empty `/tmp` | People keep scripts and certificates there |
| An overlay that cannot copy up | A rename over the machine's file needs no copy, so `sed -i` and every careful save would still vanish |
| An overlay, with a read-only mount on each entry | An entry that the machine adds later shows, and can be written |
| Links in a tmpfs, to a view elsewhere | A link can be renamed over too, and `realpath` and `cp -a` give other answers |
| A tmpfs, with a read-only mount for each entry | A write gets `EROFS`, and a rename or unlink `EBUSY` |

A fixed set of mounts would have been a new [B265](bugs/B265-replaced-file-in-a-user-namespace.md), so the thread that refreshes overlays also lists the machine's folder. It
reaches that through a covered mount. A replaced file is mounted beneath the old one, which is then taken away. A new one needs an empty file to be mounted on, which the
program must never meet. So it is mounted under another name and renamed, by a thread in another mount namespace, for which it is no mount point. The first try forgot that a new
namespace starts with a copy of every mount, so nothing ever arrived.

The folders that are there at the start are bound from one overlay. Those that come later get one each, since the shared overlay keeps a name for as long as the program holds it.

An entry costs about 50 µs of system time at each run. With `time keelbox run -- true` on a busy machine, a `/dev/shm` of 0, 1,000, 10,000 and 39,000 entries took 0.06, 0.11, 0.53 and 2.0 s of it.

## Showing the rest of the machine

Overlays caused both [B261](bugs/B261-folders-changed-their-numbers.md) and B265, and were there only to cut off sockets and pipes. Landlock's ninth version can refuse both, so
plain read-only binds will do. A version number is not trusted: each run makes two sockets and a pipe, and uses binds only if all three are refused.

Landlock's rights pass down through mounts, and the program needs sockets of its own in `/tmp`. So the machine's folders there stay behind overlays. Those now take their empty
second layer as one for data only (`lowerdir=TREE::EMPTY`). Overlayfs does not count such a layer as another filesystem, so it gives every inode its true number.

What binds give up: the machine can see a lock that the program takes on one of its files, and the program can read from one of its pipes. Landlock cannot tell reading a pipe from
reading a file. Neither carries any of the program's bytes, and standard input is read ahead of the gate in the same way. That was too hopeful for `flock`, which [now waits](bugs/B321-locks-pass-the-gate.md).
