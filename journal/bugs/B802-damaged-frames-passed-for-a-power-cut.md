# B802: damage to the last frames passed for a power cut

## Found by

The model that tried the known limits on real nodes.

## How it showed

After a power cut, the newest witnessed frames were damaged on two replicas. The group started, and acknowledged writes were gone.

## Cause

The notes `synced` and `extent` say how far the files were durable, but were never synced themselves. The power cut took the notes, so the damage looked like a torn write.

## Fix

A frame counts only once its note is synced. Those disks then count as lost, and the group waits.

## Test

`pytest tests/clients -k B802`. In the model of forcing, `LastMomentIsLostUnnoticed` shows that stamps cannot stand in for this.

## Cost

A second sync, after the first, for every frame of a replica. That is on the path of each write.

## What failed

Syncing both at once was rejected: a torn write would pass for damage, and a plain power cut would need an operator.

The tests of overlapping appends held every sync on the disk, and so hung on the note's. They now hold those of the log's files.
