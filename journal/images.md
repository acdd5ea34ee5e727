# Container images, Unix sockets, and a volume that must exist

## The problem

A hosting service's customers ship images. A trial of 0.8.0 could run none: engines cannot make namespaces inside the sandbox, and a `chroot` had no `/proc`, `/dev` or writable folder. An image is also a stranger's files, where the machine's are the operator's.

Only the winner of each table was built. The others lost by reasoning, and nothing was timed.

## Mount points in a stranger's folder

An image may lack `/data`, `/proc` or `/etc/hosts`, or have links there.

| Option | Verdict |
|---|---|
| Make them in the folder, as engines do | It writes the image, which runs share, and each `mkdir` and mount must be kept from following a link |
| Rebuild the root entry by entry, as the machine's is | A mount for each entry of `/`, `/etc` and every folder on the way, in numbers that the stranger chooses. Each source is a path in the image |
| **An overlay, whose upper read-only layer is ours** | One mount. A folder of ours hides a link of the image's, so no mount's path is looked up in the image at all |

The price is that of an overlay across two filesystems: a folder's inode number is not its own. The machine's overlays forget their names twice a second, to follow changes. An image's does not, since an image does not change.

Hiding every link on the way would break images: `/var/run` is a link in Debian. So the links above the last name are followed first, by `readlink` alone and never above the image's root. If the image changes meanwhile, the result is a wrong place inside, and never one outside.

## What still led outside

| Way | Closed by |
|---|---|
| `..` from the root | [B2340](bugs/B2340-the-machine-above-the-root.md). It was found by luck: a test's link had one `..` too many |
| A program, `#!` line or loader that is `/proc/self/exe` or `/proc/self/fd/N/...`. Linux follows it while the process is still our fork. The image's loader would then hold the machine's `keelbox`, on a writable mount | Landlock: only what lies below the new root can be read or run |
| Our own process looks the user up for its home folder, and glibc then loads the image's `libnss` beside the secret | An image's command is built with no such lookup |
| The caller's variables, which may have the operator's keys | It inherits only `TERM`, and `--env` adds others |
| `/sys`, with whatever is mounted below it | Only the processors are shown |

For the second, checking the path ourselves would mean parsing `#!` lines and ELF headers, and would race with a job that changes the volume. Running `keelbox` again from a sealed copy in memory costs its size for each run, and leaves the descriptors.
Landlock's second version is older than the Linux that a run needs, but a kernel may have it off. Such a machine runs no image, and says so.

There is no `--workdir`, since a `chdir` follows the same links and Landlock does not judge it.

The tests use BusyBox, with Python and its libraries copied in, and passed on Linux 7.3 and 6.12. A Debian 12 from `debootstrap` ran bash, SQLite, Python's `multiprocessing`, `su` and `curl --unix-socket`, and ran for a user with no root too.

## Unix sockets

The gate tells a killed program's close from its own by the kernel's table of TCP connections, and passes that on as a reset. A Unix socket has neither. So a path inside may lead only to a socket outside, whose server could not have been told anyway. A port may lead to either.

A forwarder inside the sandbox, from the path to a port, would have needed no change to the gate. But it would hold bytes that the gate does not know of, so a program could end with 0 and its last message be lost.
The gate therefore takes the connections itself. A job's exit must wait for those that are closed and not yet read, and with no table it looks at the backlog, at what is being accepted and at what is open, in the order in which a connection moves.

The sockets lie in the sandbox's `/dev`, and our layer has a link to each, since an overlay's own sockets lead nowhere. That is why a path inside needs `--rootfs`.

## `--must-exist`

Listing the volumes first would race with a deletion. Only an attempt that replaces no session can make a volume, so the run first names a session that never was, and learns the true one or that there is none. That needed no new message, and works against 0.8.0's hosts.
