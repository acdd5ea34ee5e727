# B3031: an empty host ended the roll call

## Found by

A model, testing the archive of release 0.9.0.

## How it showed

The ledger lost its disks and was forced. The first host to start had lost its disk too, or had never had a tenant. A tenant with three whole copies then got `WRONGPASS`, and `tenant create` gave its name away.

## Cause

A group with no history listed no host, so one inventory that named no other completed the roll. Later inventories were ignored. The group also ran at level 8, which kept no roll.

## Fix

`ledger force` gives each group the hosts of `admin.toml`, which it takes while it waits for its hosts. From level 10, a later inventory also calls the hosts that the group has lost. Level 8 is gone.

The list travels as the leader's own `Enrol`, so it needs no new message. It could not wait for level 10, since a group with no history does not know the level.

## Test

`an_empty_host_ends_no_roll_call` in `crates/ledger/tests/ledger/gathering.rs`. The model's flaw `IsToldNoHosts`.

## Cost

After `ledger force`, a host that is in `admin.toml` and never runs holds up new tenants until it is revoked. If that file lacks the keepers too, a name is free until the first host that knows them starts.
