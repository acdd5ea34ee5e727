# B44: A replica with stopped clocks lets in a late write (open)

## Found by

The model of the ledger's time.

## How it showed

A hostile host holds a dated write back past its deadline, and gives it to a replica whose two clocks have stopped. That witness keeps it, and Raft collects it.
It is never acknowledged, and its lifetime is short.

## Cause

A witness judges a deadline by its own clocks, and Raft must take whatever one witness keeps.

## Fix

None. No fix keeps both of these: dated writes go on while the replicas cannot reach each other, and a fence needs only a majority.

Suppose that A has the anchor, B lacks it, and C is dead. Either A and C kept it in time while A was cut off from B, and it was acknowledged. Or A kept it late, on a clock that
stood still and then caught up. A and B have seen the same in both cases, and the anchor must be taken in the first.

One fix is left to try, and gives up less of the second. A witness would prove each dated anchor afterwards, by its next reading of a majority. A collection would wait for
every replica only when it meets an anchor that nobody has proved. That changes the witnesses' files, the take-over and the collection.

## Test

`no_replica_lets_in_a_request_that_came_after_its_deadline` in `checks/model/tests/time.rs`, which is expected to fail.

## Cost

None.

## What failed

A witness was made to hold a question with a dated anchor until a majority, asked after it came, had said that the deadline had not passed. It was built, and passed a test of its own.
But no dated write then passes while the replicas are cut off from each other, and two existing tests in `crates/ledger/tests/ledger/witnesses.rs` failed on that. It would have
traded a fault that needs two stopped clocks and a hostile host for a stall in any partition, so it was undone.
