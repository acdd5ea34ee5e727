# B16: a restore took dates back

## Found by

The model that tested S3.

## How it showed

After a restore, `If-Modified-Since` with the date of a version that was given up got 304, and `If-Unmodified-Since` let a write through.

## Cause

Restored files kept their old dates.

## Fix

The restore stores the ledger's time in the region. A file that is no newer is read as written at that time, with a date in seconds past any that
can have been shown. That holds for names that the backup lacks too. The ETag of a file that Rust code wrote now includes its date, since ids and
revisions come back.

## Test

`tests/clients/bugs/test_object_dates.py`: two restores of one backup, at once and after a pause.

## Cost

One more lookup in each transaction on files; not measured. A restored region has one more entry. For up to 3 s after a restore no date matches.

## What failed

Not done: a reinstatement that keeps another branch also brings older dates back, and so does a restore that an earlier release made. A reinstatement
writes nothing to the region, so it has no place for the time.
