# B603: `ledger force` and `ledger give-up` sent the operator to each other

## How it showed

One replica of three is gone, and the other two have empty disks. `give-up` failed, and named `force`. That waited for 30 s, failed, and named `give-up`. Every tenant of the group stayed down.

## Cause

Replicas with no history obey `force` by formatting their folders and starting again. An order dies with the starts that it names. The command repeated its own, but not the giving up that it rested on.

## Fix

`force` gives a member up again if it had shown that member as both absent and lost, and the group waits for it. It gives up no other.

## Test

`an_absent_replica_stays_given_up_while_two_empty_ones_are_forced` in `crates/keelbox/tests/fleet/absences.rs`.
