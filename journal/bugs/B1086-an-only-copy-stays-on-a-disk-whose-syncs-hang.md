# B1086: an only copy stays on a disk whose syncs hang

## Found by

The model that tried to break the fixes of disks, records and the archive.

## How it showed

With one copy, syncs began to hang a second after a write. The tenant stayed `booting`, and served no reads. 0.7.0 served them, and moved it.

## Cause

By reading, B810's sync at the boot is passed over if it fails (B1084), but awaited if it hangs.

## Fix

None yet: this is open. The sync needs a deadline. B810's fix stays, since its bug could lose writes.

## Test

`pytest tests/clients -k B1086`, which is expected to fail.

## Cost

None.
