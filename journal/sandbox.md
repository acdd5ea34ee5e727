# The sandbox of `keelbox run`

## The problem

`fsync` returns at once only because nothing that the program says can leave before the gate. A network namespace closes
TCP. But the program must also read the machine's files, and some files are ways out: a Unix socket of syslog or a
database, or a named pipe. A program that logs "order accepted" to `/dev/log` has spoken before its anchor.

## Showing the machine

Tried with a socket and a pipe of our own, on Linux 7.3:

| View | `connect` to the socket | Opening the pipe to write | A file added later |
|---|---|---|---|
| Read-only bind mount | works | works | seen |
| Overlay with no upper layer | `ECONNREFUSED` | `ENXIO` | not seen after 2 s, if it had been looked for |

A read-only mount guards regular files only. The overlay wins because the kernel finds a socket or a pipe by its inode,
and an overlay has inodes of its own.

Three more options were weighed and not built:

- Refusing `AF_UNIX` with seccomp breaks PostgreSQL, and every program whose processes talk to each other that way.
- Judging each `connect` from outside with seccomp notifications races with the program's own threads, and slows `sendmsg`.
- Landlock can refuse to resolve socket paths, but only on very new kernels. We would have needed the overlay anyway. It [came later](home-and-scratch.md#showing-the-rest-of-the-machine).

The overlay had two costs.

- **It remembers names.** A renewed certificate, or a flag file that the program polls for, stayed unseen. Reconfiguring a
  filesystem, even with no change, drops its unused names, so one thread that keeps the right to do so does it twice a second.
- **In a user namespace it cannot cover a folder that has mounts below it**, since that would uncover what they hide. Such a
  folder is rebuilt entry by entry, each with an overlay of its own. Root and other users run the same code: try the overlay, and go
  down a level if it is refused.

## `/tmp` is a private copy, not an empty folder

People keep scripts and certificates in `/tmp`, and the machine's files are meant to be readable as usual. An overlay
with an upper layer in memory gives both: the files are there, and no write is seen outside. The first version gave `/dev/shm` an empty tmpfs
on the guess that nobody keeps files there. Our own benchmark did, within ten minutes. It is a private copy too now.

Nothing else is writable, not even `/run` or `/var/tmp`. A write that succeeds and then vanishes is worse than `EROFS`.
That proved true of the private copies too, and they [were replaced](home-and-scratch.md).

## What namespaces do not close

| Way out | Closed by |
|---|---|
| vsock, which is how an enclave usually reaches its host | seccomp allows four socket families. io_uring could open one unseen, so it looks missing |
| Standard input, if it is a socket or a terminal | The program gets a pipe, or a terminal of its own. The price is that input is read ahead |
| Descriptors that the caller left open | All are closed on exec |
| The first process, a fork that has the secret in its memory | It is not dumpable, and nobody inside has `CAP_SYS_PTRACE` |
| Root remounting, or writing to `/proc/sys` | It keeps twelve capabilities, and `/proc` is read-only |

Root gets no user namespace, so that the program can use every user id, and so that it works where those are switched off.

## A fork, not a second program

The first process is a fork of `keelbox run`, made before any thread. Running a helper program would lose a user namespace's
capabilities at the exec. Bubblewrap would be one more thing to install, and shows the machine with bind mounts.

The sandbox is built, and the published ports are bound, before the volume is opened. Opening it ends the program that has it
now, so a mistyped command must fail first.

## Who a client is

The gate first connected to the program from 127.0.0.1, and the manual said so. That was no excuse: PostgreSQL's default
`trust` for that address logged any stranger in as superuser. Three ways were weighed, and the last was built.

| The gate connects from | Verdict |
|---|---|
| 127.0.0.2, for every stranger | Many programs trust all of 127.0.0.0/8 |
| One made-up address, for every stranger | Safe, but allow lists, bans and logs are useless |
| The client's own address, with `IP_TRANSPARENT` | The program's own rules mean what they say, even if it listens on 127.0.0.1 alone |

Replies need a route. A plain `local default` route would make every address the sandbox's own, so a program that dialled some
other server would reach itself. The route therefore applies only to packets from 127.0.0.1, which an unbound socket's first lookup is not.
An IPv4 listener cannot be shown an IPv6 address, so such a client gets a keyed hash of it in a reserved range.

## Trying the command

`keelbox run -- /no/such/program` used to evict the running program, as the exec came after the takeover. Checking the path
ourselves would miss `#!` lines, loaders and foreign machine code, and a link into the volume would hang on the unserved mount.
`AT_EXECVE_CHECK` is too new, and does not look at interpreters. Stopping the child with `ptrace` is refused in many containers.
So the command is really started, in namespaces of its own with everything read-only, and killed.

In `c8e1ce6` an empty FUSE filesystem stood in for the volume, so `./typo` still evicted. We had assumed that reading a volume
takes its session. But a refused open names the holder, and a fetch needs only that name. So the stand-in is now a preview that
connects at its first lookup. A refusal reveals something of the volume, so it waits for a confirmation like any output. At first
a preview that failed let the run go on to the takeover. With 240 bad commands and one host killed, that evicted the holder. Now the
preview rides out a failover, and if it fails all the same, so does the run.

## `python app.py`

The program starts in the volume, so a file named from the caller's folder is not found. Rewriting such arguments was rejected:
`sqlite3 data.db` would silently open a stale file of the machine's. When the command fails and an argument fits, we print the full path as a hint.
