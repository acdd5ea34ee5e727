# B7: a close let ioredis run a transaction without its `WATCH` (partly open)

## Found by

The model that reviewed the last round's changes.

## How it showed

After a killed owner or a restart, `EXEC` overwrote another client's write.

## Cause

A relay closed if the lost owner knew of a `WATCH`, and a stopping host closed after 2 s. ioredis connects again without a word.

## Fix

A `WATCH` is carried to the next owner as broken, however the last was lost. A stopping host waits 15 s for the transaction, and then sends Redis's
`MIGRATING` notice, after which ioredis fails its next one.

## Test

`tests/clients/bugs/test_lost_owners.py`.

## Cost

A stop can take 15 s.

**Still open,** with a test in `test_slow_relays.py` that is expected to fail: if the client's own host is killed, or ioredis speaks RESP2 and stays
in a `WATCH` through a stop, no server can tell it. The tenant's guide says so.

## What failed

Nothing.
