# B44: A replica with stopped clocks lets in a late write

## Found by

The model of the ledger's time.

## How it showed

A hostile host holds a dated write back past its deadline, and gives it to a replica whose two clocks have stopped. That witness keeps it, and Raft collects it.
It is never acknowledged, and its lifetime is short.

## Cause

A witness judges a deadline by its own clocks, and Raft must take whatever one witness keeps.

## Fix

None is possible that keeps both of these: dated writes go on while the replicas cannot reach each other, and a fence needs only a majority.

Suppose that A has the anchor, B lacks it, and C has lost its disk. Either A and C kept it in time while A was cut off from both, and it was acknowledged. Or A kept it late, on a clock that
stood still and then caught up. A, B and the new C have seen the same in both cases, and the anchor must be taken in the first.

That also rules out proving each dated anchor afterwards, by the witness's next reading of a majority. A has no such reading in either case, so a fence must take the anchor or wait for ever.
[The promises](../../docs/promises.md#out-of-scope) state the limit.

## Test

`no_replica_lets_in_a_request_that_came_after_its_deadline` in `checks/model/tests/time.rs`, which is expected to fail.

## Cost

None.

## What failed

A witness was made to hold a question with a dated anchor until a majority, asked after it came, had said that the deadline had not passed. It was built, and passed a test of its own.
But no dated write then passes while the replicas are cut off from each other, and two existing tests in `crates/ledger/tests/ledger/witnesses.rs` failed on that. It would have
traded a fault that needs two stopped clocks and a hostile host for a stall in any partition, so it was undone.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: a host can swap files, stop clocks and withhold blocks, and a stranger is known only by its address. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
