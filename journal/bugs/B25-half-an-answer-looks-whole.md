# B25: Half an answer ended as a whole one

## Found by

The model that tested programs and volumes.

## How it showed

A client read a clean end of file after a part of its answer: when the program's side was reset and the client had sent a line since, and when the run killed a worker at the program's end.

## Cause

Linux reports a reset once. The gate's write of the client's line took that report, and its read then found an ordinary end.
And the kernel closes a killed process's sockets in order, which the gate could not tell from the program's own close.

## Fix

All calls on a socket take turns, and a failure is remembered: `crates/run/src/gate/source.rs`. Before the first process kills the others,
`keelbox run` reads the sandbox's table of TCP connections. A close counts only if the table shows it, or the first process still lives and has killed nobody.

## Test

`tests/clients/test_run_endings.py`. `test_any_answer_that_ends_in_order_is_whole_and_was_closed` is the seeded random test of the rule.

## Cost

A run with ports reads that table once at its end. Not measured. A worker that closes between the reading and the kill has its connection reset.

## What failed

Setting `SO_LINGER` on the workers' sockets was weighed. It needs the right to trace them, and would drop what they had sent.
