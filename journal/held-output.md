# Room for held output, and stopping a stalled run

## The problem

Each stream could hold 32 MiB, of 128 MiB for all. A client that read nothing kept its 32 MiB for ever, so five of them
left every other stream one chunk for each round trip.

## Options

Held bytes cannot be dropped, so with bounded memory there are three ways. Only the last was built.

- **Reset the client that has stalled longest.** It is the only way that isolates completely, but a paused download is no fault.
- **Leave the bytes in the kernel**, and only count them before a barrier. A pipe holds 1 MiB, which is 35 MB/s at 30 ms.
- **Hand out less.** A stream starts with 1/64 of what is free, earns more only while its reader has to wait for the gate, and never
  gets over a third of what is free. Growth by bytes taken alone would let a slow download earn everything. `TCP_NOTSENT_LOWAT`
  keeps the kernel's send buffer from passing for a quick reader.

One run each on a busy machine, with a development build, a Python server and the ledger 30 ms away:

| Case | Before | After |
|---|---|---|
| One download, alone: MB/s | 607 | 751 |
| Beside 5 clients that never read | 3 | 677 |
| Beside 50 | 4 | 376 |
| Beside 5 that stall after 100 MiB at full speed | 4 | 282 |
| A first answer of 1, 8 and 30 MiB, median of 7: ms | 37, 46, 87 | 34, 73, 120 |

The last row is the price. Enough clients that stall at full speed still slow the others, down to a chunk for each round trip.

## SIGTERM

The signal was passed on, but a process inside a FUSE call that we have read cannot be interrupted, even by SIGKILL. A
program that did die of it, with its output unread, left us waiting for a second signal. Killing the program some seconds after any
SIGTERM would have cut short a database's orderly shutdown. So the run gives up only if the fleet or the reader has stalled too.

## Deleting a volume

Each step deleted the first 1,024 keys of the volume's range, and so passed over all that the steps before had deleted. The client
gave up after 30 s, and the work ended with its connection. Now each step starts where the last ended, the work outlives the
connection, and the client asks until it is done. For 400,000 small files, on a busy machine: failed after 30 s, and now 2.6 s.
