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

`keelbox reinstate` has the owner store the time in the same way, if the head that it keeps may lack another's writes and the tenant has any file.

## Test

`tests/clients/bugs/test_object_dates.py`: two restores of one backup, at once and after a pause.

`test_a_reinstatement_that_gives_writes_up_confuses_no_versions` is in the same file.

## Cost

One more lookup in each transaction on files; not measured. A restored region has one more entry. For up to 3 s after a restore no date matches.

## What failed

A reinstatement's fence has no place for the time, and does not say whether it gives writes up. Dating every object anew after each one would hide local changes from a sync
by dates, after reinstatements that lose nothing. So the time is a write of its own, just after the tenant starts. Until it lands, old dates show. If the command is interrupted
in between, they stay. If the tenant takes no write, they stay too, and the command says so and exits 3.

A restore that an earlier release made left no time in the region, so its dates stay as they were.
