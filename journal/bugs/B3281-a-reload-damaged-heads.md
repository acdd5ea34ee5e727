# B3281: a reload left `heads` damaged on a sound disk

## Found by

The model that tested [the seals of `heads`](../remembering-heads.md). It came with them, and is in no release.

## How it showed

A busy host was reloaded again and again. After 171 reloads, or within a minute if it was killed amid them, it called its `heads` damaged and set it aside for good.

## Cause

Both processes of a reload opened `heads.new`, and wrote into it at their own offsets. One sealed the mixture and gave it its name. The mixing was older, and had only lost entries quietly.

## Fix

Each process has a fresh file of its own, named after its run. A start reads them all, and removes them once its own has their heads. A process whose file has gone in that way saves again.

Making `heads.new` exclusively was not enough: one process could still rename the other's before that was synced.

## Test

`pytest tests/clients -k B3281`, and `two_processes_on_one_disk_never_write_into_one_file` in `crates/mirror/tests/heads.rs`.

## Cost

Release 0.9.0 does not read these files. A host that is killed amid a save, and then started on that release, is as after a power cut.
