# B150: a download looks newer than its listed object

## Found by

The model that read the fix of [B15](B15-dates-in-the-future.md).

## How it showed

`aws s3 cp` gives a download the date of `Last-Modified`. A later `aws s3 sync` of that folder sends the untouched file back, without its metadata. If another writer had
replaced the object in the second in which it was written, that newer version is overwritten: 15 tries of 15, and none with a gap of 1.5 s. 0.4.0 does neither.
`rclone sync --use-server-modtime` also downloads a multipart object again at every run.

## Cause

After B15's first fix a listing had the exact date, and the header had it rounded up.

## Fix

The header is the listed date rounded down, and conditions no longer compare the header alone: see [dates-in-one-trip](../dates-in-one-trip.md).

## Test

`test_aws_sync_puts_no_untouched_download_over_a_newer_version` and `test_aws_sync_does_not_send_an_untouched_download_back`.

## Cost

Of two writers within a second, a tool that compares dates can prefer the older.

## What failed

Rounding the header down ended this, and brought back worse: see B15. No pair of dates can be right for every tool while the header has whole seconds and an answer may
leave before its second has come. A header must be no earlier than the request, or an older file replaces a newer object. It must be no later than the listed date, or this bug shows. And that must be no later than the answer.
So a whole second must begin between the request and the answer. These were weighed too:

| Option | Mends | Costs |
|---|---|---|
| One date in whole seconds, and each answer held until it has come | All of it, and `--exact-timestamps` | Half a second a write on average, and one write a second for a client that sends them in turn |
| Hold only a write that replaces a version whose `Last-Modified` has yet to come | The overwrite, and not the needless upload | One write a second for each key |

Rounding down for `aws s3 cp` alone, which only copies the header into a file's time, was looked at too. In version 1 of that tool its `HEAD` has the same `User-Agent` as that of `aws s3api head-object`, whose date is used in conditions.
