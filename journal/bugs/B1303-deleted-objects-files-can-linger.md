# B1303: a deleted object's files can linger after a new generation (not a fault)

## Found by

The client tests, on a very busy machine.

## How it showed

A download was open, the tenant got a new quota, and the object was deleted. Its 48 MiB were still on disk 55 s later, where they usually go within 2 s. That happened once on `5eece9ad`, in 1 of 40 runs on `647d6183`, and in none of 40 on `4d96e23e`.

## Cause

The test had a race. A quarter of a second after a new generation begins, a download looks for its object there. If it finds it, it holds those files until it ends, as any download of a deleted object does. The test waited for the files to go while its download was open, which they did only if the deletion won that race.

A random pause before the deletion showed it. The files went in all 21 runs with a pause under 0.2 s, and stayed in all 39 with a longer one.

## Fix

None in the product. The test now deletes before the new generation, which forces the files' removal, and has no excuse.

## Test

`test_a_download_outlasts_the_removal_of_its_files`, and `pytest tests/clients -k B1303` for the old order, with and without a pause. That checks the body, and that the room comes back once the download has ended.

`test_an_object_that_a_new_generation_deletes_frees_its_quota_under_its_download` checks that the quota comes back while the download is still open.

## A second reading

The first test expected the files to go under an open download, and the new ones do not in that order. The model that worked on disks checked that against the promises, and found none that is broken. A download must finish with its version, so its unsent bytes have to stay. Deleted objects may be held so up to the quota plus a quarter, which B174's test checks.

The first test counted only files with names, so it passed while the room was still taken. These are the MiB on disk 25 s after the deletion, with the download open:

| Order | With a name | In all |
|---|---|---|
| No new generation | 41 | 41 |
| A new generation, then the deletion | 40 | 40 |
| The deletion, then a new generation | 0 | 41 |

## A correction

The lingering files are no fault, but the same race hid one. A deletion that won it could remove the files before the download had opened them, and so cut it. That is [B3064](B3064-a-deletion-cuts-a-download.md).

## Cost

None.

## What failed

The first guesses were a lost wake-up in the removal of leftovers, and a cleaner that had given up. The mark that excused the wait also skipped B71's check of the body.
