# Where the Redis protocol forced a choice

None of these was a question of speed, so only the winner was built.

## A command that fails inside EXEC

Valkey runs the remaining commands and returns the error inside the array. Keelbox promises that a transaction takes
effect together or not at all, whatever error comes in between. Both cannot hold for `MULTI; SET a 1; INCR text;
EXEC`. The promise won: the transaction is undone and `EXEC` answers `EXECABORT` with the cause. Every client
already handles that reply, and none has to look through an array to learn that half of a transfer happened.

A request that is refused while queueing, even one too large to store, dooms the transaction but leaves it open.
Closing it there would let the rest of the pipeline run as single commands.

## SCAN cursors

Scans go in key order, a key may be 1 KiB, and JavaScript clients keep the cursor in a double.

| Option | Fault |
|---|---|
| The key's rank | Inserts and deletes shift it, so keys are skipped |
| The first six bytes of the next key | Keys like `user:000...` share them, so a scan never gets on |
| A table on the connection | Pools and `valkey-cli` send each page on whichever connection is free |
| A table per tenant, under random names | Chosen. A cursor dies with the process, and then says so |

Plain LRU would let one fast scan push out a slow scan's only cursor, so used and unused cursors have separate
queues.

## A client that does not read

redis-py writes a whole pipeline before it reads anything. A server that stops reading when its output is blocked
deadlocks with it, as soon as requests and replies both outgrow the socket buffers. Valkey avoids this with an
unbounded output buffer. Keelbox stops running commands at 16 MiB of backlog, but goes on reading up to 64 MiB of
requests, which are usually far smaller than their replies. Both are charged to the tenant, so a thousand such
connections hold little more than four.

For the same reason, an oversized value is skipped as it arrives and the connection stays open. Closing it would
make the client see a reset instead of the error, and send the value again.

## A second AUTH for another tenant

It is an error. A relayed connection is a byte tunnel, so changing tenant at its far end would either fail only
when relayed, or chain one more tunnel each time.
