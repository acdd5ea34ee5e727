# B2140: a read behind the last write of a pipeline failed at a failover

## Found by

The model that tested [numbered sessions](../sessions.md), which had brought it in. No release had it.

## How it showed

A relayed client sent an `INCR` and then an `MGET` with a long reply, and the owner was lost before it answered. The `INCR` got its reply, and the `MGET` got `TRYAGAIN`.
No write had run behind that read, so 0.8.0 would have sent it to the next owner. In the simulator it happened twice in six failovers, once no digests were stored.
With digests, it took a reply that had changed, was over 16 KiB, or had a cursor.

## Cause

A mark gave its session the number after the transaction's last request. So the reads at its end counted as having a later write, and failed unless their replies were stored.

## Fix

A mark has the number after the transaction's last write. The replies of the reads behind that wait for the session's next write, as those of any other read do. Commits are smaller for it.

## Test

`a_long_read_is_not_run_again_behind_a_write_and_nothing_else_fails`, in `checks/sim/tests/stock.rs`.
