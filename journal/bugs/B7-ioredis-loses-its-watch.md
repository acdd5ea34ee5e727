# B7: a close let ioredis run a transaction without its `WATCH`

## Found by

The model that reviewed the recent changes.

## How it showed

After a killed owner or a restart, `EXEC` overwrote another client's write.

## Cause

A relay closed if the lost owner knew of a `WATCH`, and a stopping host closed after 2 s. ioredis connects again without a word.

## Fix

A `WATCH` is carried to the next owner as broken, however the last was lost. A stopping host waits 15 s for the transaction, and then sends Redis's
`MIGRATING` notice, after which ioredis fails its next one.

A host that is killed can send nothing. So ioredis in RESP3 gets that notice with the reply to every `WATCH`, and `MIGRATED` with that to `EXEC`, `DISCARD` or `UNWATCH` (`resp/src/library.rs`).

## Test

`tests/clients/test_relays_lost_owners.py` and `test_relays_slow.py`, where the open cases are expected to fail.

## Cost

A stop can take 15 s. During a `WATCH`, ioredis stretches a `commandTimeout` or `socketTimeout` that has been set to 10 s. It rests on how ioredis 6.2 handles these notices.

## What failed

**Still open,** in two cases that no server can mend. ioredis forgets its `WATCH` once it has written `EXEC`, and sends the transaction again if its host dies before the reply. And in RESP2 it has no such notice, so any
close loses the `WATCH`. In both, the new connection says exactly what one with no `WATCH` would say, perhaps to a host that never saw the old one. The tenant's guide says so.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: the same clients do the same on Valkey. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
