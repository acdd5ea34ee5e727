# B3280: a held attempt of the JavaScript SDK passed for a new call, and undid a newer write

The fix of [B3001](B3001-forked-jobs-lose-s3-writes.md) caused it, and no release has it.

## Found by

A model, testing that fix.

## How it showed

A host delayed one reply by 3 s, and held a `PUT`'s first attempt. The second attempt was dated 3 s before the first. After a newer write, the host let the first go, and it ran.

## Cause

A lower number with a later date was taken for a new call. But that SDK sets its clock by the `Date` of every reply, so a delay sets it back.

## Fix

Only botocore's dates are taken to be in order. The Go SDK and rclone are treated as the JavaScript one is, though they were not tried.

## Test

`pytest tests/clients -k B3280`.

## Cost

For those libraries, which cannot fork, a repeated id is caught only if the two calls' attempts have one number.
