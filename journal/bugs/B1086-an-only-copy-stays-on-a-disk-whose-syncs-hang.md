# B1086: an only copy stays on a disk whose syncs hang

## Found by

The model that tried to break the fixes of disks, records and the archive.

## How it showed

With one copy, syncs began to hang a second after a write. The tenant stayed `booting`, and served no reads. 0.7.0 served them, and moved it.

## Cause

B810's sync at the boot was passed over if it failed (B1084), but awaited if it hung.

## Fix

The sync runs beside the generation (`enclave/src/first_sync.rs`). The boot waits a second for it, and from then on only writes do. On a disk that is known to ail it begins when the disk recovers, so that no tenant holds a thread.

## Test

`pytest tests/clients -k B1086`.

## Cost

None.
