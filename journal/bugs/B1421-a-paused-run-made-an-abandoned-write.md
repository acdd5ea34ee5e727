# B1421: a paused run made a write that its program had given up

## Found by

The model that tested clients.

## How it showed

`keelbox run --records` was paused for 7 s, and its program was not. The program gave a `SET` up after 5 s, and set the key again on another connection. That was acknowledged, and the older write then replaced it.

## Cause

The records port dated input from when it read it, on the ground that a pause cannot reorder a client's requests. That holds only within one connection.

## Fix

The port keeps a pulse, as a host does since [B4](B4-woken-host-runs-an-abandoned-write.md), and refuses a write that may have waited through a pause of 4 s. Two things spare a program that was paused with its run:

- The client is on the same machine, so the kernel says how many packets have come, and how old the last is. A single packet of under a second is new. So is all that comes after the socket has been emptied.
- After Ctrl-Z, the run resumes the program 0.6 s late, when its idle connections have been found empty.

## Test

`pytest tests/clients -k B1421`. The client closes, stays, or goes on asking, on an old connection and on a new one. A write just after the pause must succeed.

## Cost

A write that was sent during such a pause gets `TRYAGAIN`, even if its client still waits. If 16 KiB have waited, that connection's writes fail until it rests for a second, or for 4 s at most.

A program that thaws together with its run, as in a container, gets `TRYAGAIN` if it sends two packets before the run has read one. The kernel keeps only the last one's time. So does a connection that has been idle through 4 s of short pauses, under 0.3 s apart.

Each read of the port makes one more system call. Its time was not measured.

## What failed

The first fix refused every write that might have waited, as a host does. The model that tested the fixes showed that Ctrl-Z and `fg` then failed a program's next write.

The second refused writes only if their client had closed. But ioredis gives a write up and keeps its connection. That fix also took 16 KiB of unread input for a close, so a live connection's writes could fail for good.

The third at first refused a write that came at once after the first reply, since the port had seen no silence in between. Repeating its test showed that. It also took many short pauses for a long one on a busy connection, as the model that tested it found.

Asking the sandbox's first process whether it had been paused too was weighed. A signal to every `keelbox` stops both, while the program runs.
