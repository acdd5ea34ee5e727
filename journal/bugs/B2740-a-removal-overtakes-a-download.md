# B2740: a removal overtakes a download that outlasts its generation

## Found by

CI, once, in `test_an_object_that_a_new_generation_deletes_stays_only_until_its_download_ends`.

## How it showed

A download was open, the tenant got a new quota, and the object was deleted. The download ended 1 MiB short of its 48. The client saw the cut, so no answer was wrong.

| What was tried | Downloads that were cut |
|---|---|
| The test, with random pauses before the deletion | 0 of 40 |
| With some of the host's threads starved | 1 of 210 |
| With each opening of a file for reading delayed by 60 ms | **8 of 8** |
| The same, with the fix | 0 of 8 |

## Cause

[B71](B71-a-change-of-mirrors-voids-uploads.md)'s fix has a download open its files when its generation retires. That is a job on another thread, and nothing made the next generation wait for it before it removed those files.
Uploads had the same race.

## Fix

A transfer takes a loan of its segments while its generation still has them, which needs no I/O. Whoever removes a segment first opens it for its borrowers. A loan includes the bytes that are still in the folder's buffer, which the job missed.

The job stays, since a successor on the same disk is another process, and knows of no loan. The race remains against that one, where it has a handover's round trips as a head start.

## Test

`a_blob_that_outlasts_its_generation_outlasts_its_file`, in `crates/region/tests/region/transactions.rs`.

## What failed

My first guess was that the last piece lay in a commit's segment that had no file yet. But only a piece of up to 64 KiB travels in the commit.

Having the generation wait for the job was ruled out by reasoning. It would hold up all of the tenant's writes behind a slow disk, and need a timer for a hung one.
