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

A reinstatement that may give writes up has that time in its fence, in the new format 3, and each later fence passes it on. So it holds from the first request.

A restore that an earlier release made left no time in the region. No fix is possible for it, and its dates stay as they were.

## Test

`tests/clients/test_s3_dates_listed.py`: two restores of one backup, at once and after a pause.

`test_a_reinstatement_that_gives_writes_up_confuses_no_versions` is in the same file. One of its clients keeps asking through the refusal.

## Cost

One more lookup in each transaction on files; not measured. A restored region has one more entry. For up to 3 s after a restore no date matches. A reinstatement that gives writes up reads the ledger once more, and each fence after it is 6 bytes longer.

## What failed

Dating every object anew after each reinstatement would hide local changes from a sync by dates, after those that lose nothing.

The first fix spared the chain's format: the command had the owner write the time just after the tenant started. The model that tested the operator's tools a third time showed that
a client which retries through the refusal gets in first, and is given a 304 or has its conditional write let through. An interrupted command left the old dates for good.

The model that read the fix in the fence showed that a second reinstatement, of a head from before the first, took the dates back. Such a time now counts as a write that can be given up.
