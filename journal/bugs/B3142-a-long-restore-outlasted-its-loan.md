# B3142: a long restore outlasted the loan of its key

## Found by

A model, testing the archive. No release had it.

## How it showed

With all of a tenant's holders dead, a restore that took 130 s failed at its end, with "this host has not been given the tenant's key". One of 20 s succeeded.

## Cause

A loan ended after one to two minutes with no look-up. The restore held the key all along, and looked it up again only to lend it to a mirror.

## Fix

A loan lasts for as long as anything in the process holds the key. Ending it sooner gained nothing, since the key was still in memory. So no long job has to remember to renew it.

## Test

`crates/seal/tests/boxes.rs` holds a lent key through five reviews.
