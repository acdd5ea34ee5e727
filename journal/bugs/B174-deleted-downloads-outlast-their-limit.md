# B174: after a fence, downloads of deleted objects hold disk without limit

## Found by

The model that read the fix of [B71](B71-a-change-of-mirrors-voids-uploads.md).

## How it showed

Eight times, an object of 100 MiB was stored, read slowly, and deleted after a new quota had made a fence. With a quota of 128 MiB and no objects left, removed files held over 690 MiB.
`du` does not show them. 0.4.0 cuts the downloads.

## Cause

A download keeps its files open when its generation ends, and the next generation does not count those. By reading, unfinished uploads are the same.

## Fix

None yet. The fix of B71 stays: each further quota takes a fence, which a tenant cannot order, while the old bug cut every download at every move.

## Test

`test_downloads_of_deleted_objects_keep_to_their_limit_across_fences`, in `tests/clients/bugs/test_transfers.py`, which is expected to fail.

## Cost

None.

## What failed

Nothing was built. The count would have to belong to the tenant on its host, and not to one generation.
