# B91: long work stops a neighbour

## Found by

The model that tested neighbours.

## How it showed

Three tenants' `KEYS` stop a neighbour's large `MSET`s, and its small writes behind them.

## Cause

All long transactions shared half of the threads, first come first served, and one can take 2 s. A transaction also took its tenant's lock before it had a thread.

## Fix

A long transaction is first tried with a sixteenth of the most work, on threads of their own. Only one that needs more waits among the longest.
In both lines the next thread goes to the tenant that has had the least time (`shares/src/processor/long.rs`). The lock is taken once there is a thread.

## Test

`test_other_tenants_long_work_fails_no_write_of_a_neighbour` in `tests/clients/test_fairness_neighbours.py`, and a seeded test of the line in `long.rs`.
Beside three greedy tenants the finder's `MSET` took at most 201 ms. Beside twelve none failed.

## Cost

A transaction of over about 130,000 keys repeats that much work, and has a quarter of the threads where it had half. A host can run a quarter as many threads again.

## What failed

With ties in order of arrival, the `MSET` once waited 2.3 s while twelve tenants had their first turns.

The wait for a thread was first a task of its own, so that a busy tenant could not leave one idle. But a write must not start once its connection would refuse it as late,
and only the connection's task knows that. So a thread that is not taken within 20 ms goes to the next in line.
