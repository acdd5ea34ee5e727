# B2680: a write that a reinstatement had kept was answered "no effect"

## Found by

The simulator's lost ledger, on seed 700000060, one of 240 with rekeys. The rekey only gave it a fence to lose.

## How it showed

A write was sealed on its owner just as the only mirror lost power and the ledger lost its disks. The operator forced the ledger and reinstated the tenant, with that commit, within 2 s.
The owner's old generation still waited for its mirror. After 5 s it gave the write up, and answered `TRYAGAIN`. The next generation then served the value.

## Cause

An owner records a failed commit as void on two holders before it says "no effect", so that no later reinstatement keeps it. Nothing stopped a void from coming after the reinstatement.

## Fix

A holder notes in `heads` which generation's commits it has shown to an operator, and says so when it is asked to record a void. That generation's failed writes then get `UNKNOWN`. The note comes before the look and is read with the void, so one of the two always sees the other.
The holder that offers a commit is [always asked](B3042-waived-hosts-record-of-a-failed-write-was-ignored.md).

The first fix had only the owner take that note, in memory. A model, testing the archive, then showed the case that it left: `reinstate --without` a frozen owner, which woke and answered `TRYAGAIN`.
A mirror's answer needs level 10. If its disk cannot save the note, and it restarts before the void comes, the note is lost.

## Test

That seed, in `checks/sim/tests/rekeys.rs`. It failed before the fix and passes after it, but a change of the schedule can take it off this path.
Three scripted stories missed it. In each an anchor was sent, whose rejection gave `UNKNOWN` anyway. The mirror must be back in time to take the void, and must not count for the commit.

`a_write_is_in_doubt_once_a_mirror_has_shown_it_to_an_operator`, in `checks/sim/tests/stories/voids.rs`, forces the order.
