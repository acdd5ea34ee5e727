# B2700: after two losses of the ledger, one rewound host has tenants refused

## Found by

`tests/independent/weather.py`, on nine hosts, when it put a host's disk back past four losses of the ledger.

## How it showed

The promises say that with three copies, rewinding any one disk refuses nobody. [This script](B2700-old-landmark.py) breaks that on a `keelbox dev` fleet under `keelbox bench`:

1. Empty every replica, and run `ledger force` and `reinstate`.
2. Copy one host's disk.
3. Repeat the first step twice. Every tenant is then served, with three copies.
4. Put the copy back, and start that host.

Each group forces itself, and every tenant that had a commit under way is refused with "the ledger has gone back". That includes tenants which the rewound host has never held.
It showed in 2 runs of 2. With the first step repeated once and not twice, it showed in 0 of 2.

## Cause

The old disk's [landmark](../../docs/internals/ledger.md#landmarks) names the epoch of the first forcing. The record that this epoch had ended was lost with the ledger, and hosts give back only the epoch that they last heard.
So the leader cannot tell it from an epoch that it has lost, and forces the group. That bars every generation, and a commit whose anchor was on its way then looks like one whose anchor was lost.

## Fix

A host keeps one landmark of each epoch that it has seen end, and gives them all to each leader. The first forcing after a loss so ends them all again. That needs no new message or format.
From level 10 a leader also tells each host the ended epochs, since a host on a new disk has seen none. The host keeps each as a landmark of an entry that no log has.

## Test

`an_old_disk_forces_nothing_though_the_group_has_lost_the_end_of_its_epoch` in `crates/ledger/tests/ledger/gathering.rs`. The model's flaw `NewestEpochAlone`.

## Cost

About 25 bytes for each ended epoch, in a host's memo and in each greeting. Only 48 are kept for a group, so past that an old disk can force it again.
