# B3400: One long write on a slow path to the owner ran several times

## Found by

A model, testing relays and `keelbox connect`.

## How it showed

The path from a relay to the owner had 4 Mbit/s. Default redis-py sent one `RPUSH` of 3 MB, heard nothing for 5 s, and sent it again. All three tries ran, and the caller saw no error.

## Cause

A relay reads a long request only as fast as the owner takes it, and took each piece for a sign that the client was still sending. But the client had left its last megabytes in the sockets, and its time-out had begun.

## Fix

A request counts as having come earlier by the time for which reading stood still within its last 10 MiB, which is what Linux keeps at both ends (`crates/resp/src/conversation/lag.rs`).
Once that is 3 s, it is read on, so that its answer comes in time. The rule is the same whatever stopped the reading: a slow tunnel, a full share, or a hold.

## Test

`crates/resp/src/conversation/tests/lag.rs`.

## Cost

A request that needs over 4 s on its way to the owner now fails on a path of under about 40 Mbit/s for each such request ([B3411](B3411-long-writes-through-connect-get-unknown.md)), even for a client with no time-out. It trusts that the sockets hold no more than 10 MiB, which a proxy or a tuned kernel can exceed.

## What was rejected

Neither was built.

| Option | What goes wrong |
|---|---|
| Read every request on once it is 1.5 s old | Its client then finishes at once, so 64 MiB would need 130 Mbit/s |
| Date a request by when its last 10 MiB began to be read | A client on a slow link of its own would be refused, though nobody had kept it waiting |
