# B925: a read-only run could not read an old volume

## Found by

The model that tested the operator's tools.

## How it showed

After an upgrade from 0.5.0, a read-only run exited with 75 until a writer had opened the volume.

## Cause

Mounting added the home folder, which is a change.

## Fix

A read-only run adds none, and is shown an empty one. The rehearsal had its own way to do that, and now uses this.

## Test

`pytest tests/clients -k B925`, which fails without the fix.

## Cost

None.
