# The output gate

## The problem

Output may leave only after the changes before it are anchored, which takes a round trip. Waiting for each piece before reading the next
would cap a stream at one pipe's worth for each trip: 64 KiB in 30 ms, or 2 MB/s.

## The design

Each stream has a reader that takes a chunk, makes a barrier, and queues both. A writer waits for the oldest barrier. The order matters:
the barrier is made after the read, so it covers whatever the program did before it wrote those bytes. A close or a reset is a chunk too.
An outgoing connection starts reading before its own barrier has passed, so that connecting and the first request share one trip.

Memory is bounded three ways. One pool for all streams would let a client that stops reading freeze the others, and a bound for each
stream alone grows with the number of streams. So a stream has a window of 32 MiB, draws on a pool of 128 MiB, and always has two chunks of
its own. A window that grows as TCP's does was rejected, since a 1 MB answer would then take several trips.

**A close is output.** An HTTP/1.0 body ends with one. If `keelbox run` dies, the kernel would close its sockets in order, and half an
answer would look whole. So every outer socket is set to reset on close, until the program's own close has passed the gate.

## Planted bugs

Each was a temporary edit of `gate/hold.rs`, run under `keelbox hostile --seed 3 --copies 3 --duration 12s --rate 600 --tenants 6
--only kill-program,clone-program,cut-off-ledger`. The same build with no bug switched on passed.

| Bug | Stale or lost reads found | Successes that beat the ledger |
|---|---|---|
| Output is released without waiting | 5 | 22,854 |
| It waits 40 ms in place of the barrier | 5 | 4, while the ledger was cut off |
| The barrier is made before the read | 3 | 1,280 |

`test_run_gate.py` fails on all three. It also fails on a fourth, a close that does not wait, which the hostile host's program has no
answer to reveal by.

The first run of this trial "caught" all three for the wrong reason: the program could not start, since its file was in a folder
that the sandbox hid. Only reading the violations showed it. The run with no bug was added then.

## A bug that the tests found

After a lost volume, the runtime stopped while a stream's thread was still waiting for its next chunk, and that thread panicked. It showed
once, as a blank line before the message on standard error. The end of the queue now counts as a lost volume.
