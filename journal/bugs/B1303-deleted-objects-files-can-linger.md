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

## Cost

None.

## What failed

The first guesses were a lost wake-up in the removal of leftovers, and a cleaner that had given up. The mark that excused the wait also skipped B71's check of the body.
