# B324: The scrub's reads excused a slow disk

## Found by

A trial of failures with gigabytes of data.

## How it showed

A host with 3 GB whose syncs took 100 ms never reported `slow-disk`, and kept its tenants. With 1 MB it did so in about 2 s.

## Cause

A second is taken off a sync for each 16 MiB that the host moves meanwhile. The scrub's reads counted, and on a host with data they never stop.

## Fix

Reads of a file opened with `Open::PastCache` are no load. They can be left out because the scrub now [has a tenth of the disk](../scrub-share.md) at most.
The same trial with 2 GB noticed the disk in 1.6 s, on a busy machine.

## Test

`their_bytes_come_from_the_drive_and_are_no_load_that_excuses_slowness`, in `crates/machine/tests/past_cache.rs`.
