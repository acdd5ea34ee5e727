# B63: a failing disk never fails over

## Found by

The model that tested disks.

## How it showed

A disk that goes read-only, hangs or fails its syncs never fails over unless a small commit meets it. `status` says `serving`, and `/health` 200.

## Cause

Confirmed. Only a commit and a boot reported a fault, and only for their own tenant. Nothing judged the disk as a whole.

## Fix

`machine/src/gauge.rs` sees every call that the store makes. One that fails or lasts has `store/src/checkup.rs` write, sync and read a file of its
own. Three failures, or 5 s in which nothing is synced, make the disk failing: the host says so, hands its tenants over and is given nothing. Reads,
uploads, chores, backups and the scrub also report their tenant's faults, through `Env::disk_error`. That covers a disk on which a small write still
works, such as a thin volume whose pool has run out.

The gauge also knows each call's path. A call that outlasts ten trials is not waiting for the host's load, which they would share, so its folder hangs.
The owner offers that tenant to a mirror, and a mirror stops counting that copy. A mirror's scrub and its check of lengths went through all copies in
turn, so one such folder stopped them for all. They now pass over it.

## Test

The three `test_a_tenant_that_only_...` in `tests/clients/test_disks_failing.py`, and the seeded
`a_failing_disk_is_named_and_emptied_and_then_the_fleet_rests` in `checks/sim/tests/placement/disks.rs`. The test beside that one has full, slow and
paused hosts, none of which may say that its disk is failing. The two tests marked B63 in `tests/clients/test_disks_hung_folders.py` hang one folder.

## Cost

Each call to the disk takes one lock twice, and keeps its path meanwhile. The label is opened once a second. A host whose disk syncs nothing for over 5 s fails `/health` meanwhile.

## What failed

The trial alone did not catch the thin volume: its test failed until uploads reported their faults. Counting a timed-out request as a fault was not
built, since that times the queue as well as the call.
