# B231: a copy that outlasted a restore undid a later PUT

## Found by

The model that tested the operator's tools.

## How it showed

A large object was being copied onto itself to get a checksum. A restore ended meanwhile, and a new version was put and acknowledged. The copy then wrote the given-up bytes over it. In 0.4.0 the restore ended the copy.

## Cause

The copy took its source for unchanged if the id and the revision were the same, and a restore brings those back. Since [B71](B71-a-change-of-mirrors-voids-uploads.md) a transfer outlasts its generation.

## Fix

It compares all of the file's metadata, which has the date to the millisecond and the digests. The two other users of revisions, downloads and ETags, had such guards already.

## Test

`test_a_copy_that_outlasts_a_restore_undoes_no_later_put`, in `tests/clients/test_s3_generations.py`.

## Cost

Such a copy also gets `TRYAGAIN` if code in the enclave changes the source's attributes meanwhile.

## What failed

Nothing was tried first.
