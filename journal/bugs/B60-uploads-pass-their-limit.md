# B60: unfinished uploads took disk without limit

## Found by

The models that tested S3 and neighbours.

## How it showed

With a quota of 32 MiB, open uploads held 800 MiB while the tenant also finished small ones. Uploads that were cut off held over 1 GiB.

## Cause

Only segments that no commit had listed were counted. A small upload that finished in the same segment took all of it out of the count. An
abandoned segment left the count at once, but its file stayed until the next anchor or the idle timer.

## Fix

`region/src/region/uploads.rs` keeps a claim on each segment with unnamed bytes, from before they are written until they are named or the
file is removed. An upload has its segments to itself and pays for them whole, so it cannot keep others' deleted bytes for nothing.
The chores look every 100 ms while there are uploads. At the limit, segments with abandoned bytes are cleaned, and an upload waits up to 2 s for that.

## Test

`tests/clients/test_s3_uploads_unfinished.py` holds the owner's folder to the limit at every sample, and every copy once it has settled.
It allows 512 KiB for commits and the tree. On 0.4.0 its three tests peak at 202, 340 and 152 MiB, against 96.

## Cost

Uploads that finish in the same commit no longer share a file, so that commit syncs one for each. With the round trip that
[B15](B15-dates-in-the-future.md) adds, the median `PUT` of 256 KiB on 12 connections went from 55 to 58 ms to 81 ms. Its own share was not measured.

## What failed

Counting only the unnamed bytes of shared segments was dropped before it was built: one stalled block would still keep a whole segment of
deleted objects.

At first the bytes that uploads found in their segments could take half the limit. The model that reviewed the fix showed 24 slow uploads of 1 MiB then
shutting out one of 250 MiB on a quota of 300.
