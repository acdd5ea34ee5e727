# B1161: a presigned URL of version 2 drops its limits

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

boto3 with its defaults presigned a range of two bytes, a write with `IfNoneMatch` and a write of one byte. The first URL gave the whole object, and the others replaced it.

## Cause

Version 2 signs none of those options, and boto3 leaves them out of the URL. So Keelbox never sees them.

## Fix

A URL in version 2 gets a 400 that names `signature_version='s3v4'`. The code that checked such URLs is gone, and with it the rules that refused their listings and their ambiguous parameters. A host refuses them as soon as it has the new release, since no message or format changes. There is no switch.

Forms in version 2 stay. Their policy is signed whole, so nothing is dropped.

## Test

`pytest tests/clients -k B1161`. With the manual's region the URL is in version 4, and breaking its limit gets a 403. With `us-east-1` it gets the 400. Those three cases fail on 0.8.0.

## Cost

A program that presigns with boto3's defaults needs one line, and learns that at its first try. URLs that were handed out before the upgrade stop working. `s3cmd signurl` has no version 4, so it cannot be used.

## What failed

Release 0.8.0 left the bug open, and only changed the manual's example. The model that worked on disks looked for a way to keep version 2, and found none. With the clock held still, boto3 1.45.11 gave the same URL with and without each of six options: `Range` and `IfMatch` on a read, `IfMatch`, `IfNoneMatch` and `ContentLength` on a write, and `IfMatch` on a delete. Presigning sends the server nothing. So a server must treat both URLs alike, and each way of doing that breaks something:

| Way | What it breaks |
|---|---|
| Refuse version 2 | Every URL from boto3's defaults, and at an upgrade those that are already handed out |
| Refuse it only for writes and deletes | Every such upload. A range is still dropped |
| Let it only create objects | Every such replacement, and the retry of an upload. A length is still dropped |
| Let each tenant turn it off | Nothing, but the bug stays by default |

Only the first closes the hole.
