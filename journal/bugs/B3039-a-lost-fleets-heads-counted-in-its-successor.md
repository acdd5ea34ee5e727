# B3039: a lost fleet's heads counted in its successor

## Found by

A model, testing the archive.

## How it showed

A lost fleet was rebuilt with `--new-ledger`, and one host put its old `heads` on its new disk. The honest ledger was said to have gone back, and `archive recover` failed.

## Cause

The two fleets have the same keys. Only landmarks named their ledger. Heads, hosts, milestones and voids did not.

## Fix

A head's MAC covers the ledger's id, unless that is the first. Every memo names its ledger, and another's is left out whole, so it teaches no hosts either.

Release 0.9.0 wrote and reads the MAC without the id. Until level 10 a head has both. One with only the old MAC counts only beside a memo that 0.9.0 wrote for this very ledger.
So in a fleet that was rebuilt under 0.9.0, a hostile host that has kept such a memo can still splice the lost fleet's heads in.

## Why that has no fix

Take one host of such a fleet, with a file that 0.9.0 wrote, and a head that the ledger lacks. In one history the lost fleet published that head. In the other the new fleet did, and its ledger has since gone back. A record names no ledger and has no time of its own, the keys are the same, and a ledger's id is random.
So the host reads the same bytes in both, and hears the same from the ledger. To leave the head out would hide a loss in the second history. To count it costs the first a refusal of a name that no living tenant has, until that host is revoked.

Level 10 does not end that, since a disk of that time can be the only one to know of a rewind. No fleet that is rebuilt from now on can have such a memo.

## Test

`nothing_of_a_lost_fleet_counts_in_its_successor`, in `crates/mirror/src/seen/layout.rs`. The test before it shows what is left, and is expected to fail.

## Cost

32 bytes a head in a rebuilt fleet, until level 10.
