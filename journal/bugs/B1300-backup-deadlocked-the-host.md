# B1300: a backup beside a program deadlocked the host

## Found by

The model that checked a record of requests under faults, on hosts with four threads.

## How it showed

A program under `run --records` read keys with lifetimes, a client wrote, and a backup began. After 136 to 503 backups the host hung for good, for every tenant. Release 0.7.0 hung after 660.

## Cause

Three locks formed a ring. A transaction held the region and wanted the replies. The committer held the replies and wanted the head. `Enclave::pin` held the head and wanted the region.

## Fix

`pin` takes the region first, and reads the head under it. The head's comment gives the order.

## Test

`cargo test -p keelbox-enclave --test locks`.

## Cost

None.

## The search for others

A build from before the fix had `parking_lot` replaced by a wrapper, which noted each pair of locks that one thread held together, by their types. It ran this bug's script and about 180 client tests, from every file but the floods. It saw 263 pairs among 152 types, and found this ring. Its only other rings came from taking all locks of `()` for one, and their call sites ruled those out. It does not see tokio's locks, of which B1106 was one.
