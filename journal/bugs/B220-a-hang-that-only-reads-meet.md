# B220: a hung disk that no write met was not reported

## Found by

A model that tested the product, as a lead. The model that fixed it showed it on a real fleet.

## How it showed

A host whose filesystem was frozen, and whose tenants only read, said `serving` and answered `/health` with 200 for as long as nobody wrote.

## Cause

Reads work on a frozen filesystem, and so does opening a file for writing, which was an idle host's only call.

## Fix

A host that has synced nothing for 5 s removes a folder that does not exist, which waits for a frozen filesystem, and syncs its label, which waits for the drive.

## Test

`test_a_frozen_disk_that_only_reads_meet_is_reported_and_left` in `tests/clients/test_disks_hung_folders.py`. The sync of the label has no test on a real drive that hangs.

## Cost

An idle host has its drive flush its cache every 5 s. A freeze of over about 10 s, as for a slow snapshot, now moves idle tenants too. They come back.

## What failed

Running the trial itself on an idle host was weighed. Its file would come and go under anybody who copies a quiet disk.

A drive whose reads all hang beside a writer was thought to go unreported too. Its test passed before any fix: the writes stalled as well, and the host said `disk failing`.
