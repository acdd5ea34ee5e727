# B2680: a write that a reinstatement had kept was answered "no effect"

## Found by

The simulator's lost ledger, on seed 700000060, one of 240 with rekeys. The rekey only gave it a fence to lose.

## How it showed

A write was sealed on its owner just as the only mirror lost power and the ledger lost its disks. The operator forced the ledger and reinstated the tenant, with that commit, within 2 s.
The owner's old generation still waited for its mirror. After 5 s it gave the write up, and answered `TRYAGAIN`. The next generation then served the value.

## Cause

An owner records a failed commit as void on two holders before it says "no effect", so that no later reinstatement keeps it. Nothing stopped a void from coming after the reinstatement.

## Fix

A host notes when it shows an operator a tenant's commits. If that was during the generation, its failed writes get `UNKNOWN`. The note comes before the look and is read after the voids are synced, so one of the two always sees the other.

One case is left: a reinstatement `--without` an owner that still runs, and that reaches a mirror again within the 5 s for which its write waits. `docs/promises.md` states it, and no test shows it.

## Test

That seed, in `checks/sim/tests/rekeys.rs`. It failed before the fix and passes after it, but a change of the schedule can take it off this path.
Three scripted stories missed it. In each an anchor was sent, whose rejection gave `UNKNOWN` anyway. The mirror must be back in time to take the void, and must not count for the commit.
