# B307: A dead disk kept its tenants

## How it showed

The owner's disk failed while another ledger group was down, or just after its mirrors had restarted. The tenant stayed unserved.

## Cause

A tenant was offered only to a host that had been well in every way for 10 s. That rule was meant to stop two bad folders from passing it back and forth.

## Fix

Only a recent disk fault rules a taker out, and not even that if the owner's whole disk is failing.

## Test

`a_dead_disk_loses_its_tenants_to_mirrors_that_have_just_had_other_trouble`, in `checks/sim/tests/placement/disks.rs`.
