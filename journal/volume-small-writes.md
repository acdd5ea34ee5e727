# A small write is two calls

## The problem

[The fixes of 0.5.0](volume-fixes-cost.md) made a small write two or three calls, where it had been one. A write past a hole also made a round trip to the sandbox.

## What was counted

Calls were counted with `perf record -e fuse:fuse_request_send`, over 2,000 writes of `scripts/benchmarks/workloads/small_writes.py` on Linux 7.3. A write sends nothing to the owner: changes leave with a barrier, a full batch or a timer.
The times are medians from development builds, on four cores of a machine whose load was 60 to 130 on 32, so they are only hints.

| Write | Calls before | Calls after | µs before | µs after | The change that did it |
|---|---|---|---|---|---|
| Overwrite 4 KiB | 2 | 2 | 96, 66 | 43 | Our thread makes 10 system calls for it, and made 21. The clock is read only when it is used, `uname` once, and `/proc/PID/syscall` stays open |
| Append 100 B | 2 | 2 | 91, 54 | 34 | The same |
| Append 4 KiB | 3 | 2 | 116, 93 | 43 | No notice of new blocks, if the kernel expires their count by itself |
| 4 KiB past a new hole | 3, and the sandbox | 2 | 562, 3,927 | 47 | The only write under way, if it arrives whole, can have nothing in the gap |
| `pwritev` of 4 KiB | 2 | 2 | 120, 225 | 63, 109 | Our thread spins while another reads the list of buffers |

The kernel also sends a file's times, once for each tick of its clock in which the file is written.

With under 3 GiB of room every write also asked for attributes, which is most tenants. That dated from before each write was checked [at its call for capabilities](bugs/B115-writers-pass-the-quota-together.md), so the limit is 64 MiB again.
That check holds the file's lock, though. If it waits for the room of a deleted file, the collector that must close that file can be waiting for the lock. So the old limit applies while large deleted files are open.
Without that, its test failed in 1 run of 3.

Still slow: a hole in a file that several threads have written since it was opened, and appends on a kernel such as 6.12.

## Why not one call

The first call asks for the file's capabilities. Only `FUSE_HANDLE_KILLPRIV_V2` stops it, and three fixes rest on it. These were reasoned, and not built.

| Way | Why not |
|---|---|
| Take that flag, and have only some files ask | A write to a set-id file goes past the write-back ([B28](bugs/B28-shown-and-not-stored.md)). Any number of threads can begin writes of 2 GiB unseen (B115). A write can overtake the stores before an interrupted `sync` ([B211](bugs/B211-a-signal-ends-sync-early.md)) |
| Stop only large writes, with seccomp | It cannot see a `writev`'s length, and a signal would fail writes to sockets too |
| Keep the first call, and drop the second by mounting without `sync` | Every change but a further append would first have to fetch the earlier pages through the sandbox, as a hole did |

## A wrong turn

[B24](bugs/B24-open-file-has-no-blocks.md) says that Linux 7.3 asks for attributes by itself. An overwrite showed no such call, so the remark was taken for a mistake. Closing any descriptor expires the count of blocks alone, so the first
design had the sandbox close one after 16 appends in a row (`volume-close-a-copy.patch`). It gave two calls too. Then its test passed with the closing taken out.

That kernel does expire the count after a write-back, but only if it is less than the size. The probe at each start now tries that. It needs less code, and also serves short files such as SQLite's journal.
The notice still goes out if another thread has just been told the attributes, in case the kernel takes that answer in late. No test has shown that it is needed.
On 6.12.124 under qemu, the tests of exact blocks and of B24 pass.

## Where a web request's time goes

One request was traced with `perf`, system call by system call, which slows it. With a rollback journal the server took 3.5 ms, nearly all in its calls to the volume, and the collector's round 0.4 ms.
With WAL they took 1.4 and 0.6 ms. The owner then took 0.5 to 0.7 ms to send the anchor. No timer lay on that path.
