# B15: listed dates lay in the future

## Found by

The model that tested as a new user, with s5cmd, and the model that tested S3, with the aws CLI.

## How it showed

`s5cmd sync --delete` passed over objects that were dated after its listing began, and deleted their local files. `aws s3 sync` skipped
for good a file that was changed between its upload and its date. Both exited 0.

## Cause

Dates were whole seconds, rounded up, and a second more for a key that was written twice in one. [Rounding down](../object-dates.md) is wrong too.

## Fix

Today's is in [dates-in-one-trip](../dates-in-one-trip.md), which also dates an upload at its start. The rest of this page is about the first fix, in 0.5.0.

A version keeps an exact date beside the one in seconds, and listings show it. The transaction asks the ledger for the time first, so the
date is no earlier than the request, and the answer waits until it has passed. That replaced the guess, the second commit that raised a wrong
guess, and the second look at a copy's date.

`Last-Modified` is the exact date rounded up, as before, so that no date takes one version for another.

## Test

`tests/clients/test_s3_dates_listed.py`: both tools, and seeded random writes, deletes, copies and moves. The Rust test of the raised date
was replaced by one that bounds the date on both sides.

## Cost

- A write of an object waits two round trips, where it waited one. With a round trip of 30 ms, the median `PUT` of 4 KiB on 12 connections
  took 68 to 71 ms, against 36 ms at `af76db5`: two runs of 4 s each, debug builds, on a busy machine.
- A file's entry has format 3.
- A listed date in a condition does not match: a write gets 412, and a read 200.
- A download that is dated by `Last-Modified` looks newer than its listed object, which is [B150](B150-download-looks-newer.md).
- `aws s3 sync --exact-timestamps` downloads every object again at each run, as the model that reviewed this fix found.

## What failed

To mend B150, `Last-Modified` was rounded down for a while, and two older tests were loosened to fit. The model that read that change showed that it brought back the
bugs in [the first design](../object-dates.md): `s5cmd cp --if-source-newer` and `rclone copyto --update` put an older file over a newer object, and the time of a read
in `If-Modified-Since` got a stale 304. That broke a written promise, so it was undone, and the tests with it.

These were weighed and not built:

| Option | Why not |
|---|---|
| Hold each answer until its second ends | One write a second for a client that sends them in turn |
| Estimate the time from the host's clock, in one trip | The host could date a write before its request |
| Wait until the ledger says that the date has passed, however long | With no leader it never does. The wait ends after the doubt, by the host's clock |

The same review found what the first fix left: a file that was changed in place during its own upload was older than its object, so `aws s3 sync` skipped it.
