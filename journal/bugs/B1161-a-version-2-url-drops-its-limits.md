# B1161: a presigned URL of version 2 drops its limits (open)

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

boto3 with its defaults presigned a range of two bytes, a write with `IfNoneMatch` and a write of one byte. The first URL gave the whole object, and the others replaced it.

## Cause

Version 2 signs none of those options, and boto3 leaves them out of the URL. So Keelbox never sees them.

## Fix

None. The URL is the same, byte for byte, with and without each option, so no server can tell them apart. The model that tried to refute this confirmed it with boto3 1.45.11. It also found that boto3 signs in version 4 for any region but the oldest ones.

The only fix is to refuse version 2 altogether. That would break every program that presigns with boto3's defaults, as the released manual allows, most of which give no such option. So the bug stays open.

The manual's example now names a region that is not Amazon's, so a program that copies it presigns in version 4.

## Test

`pytest tests/clients -k B1161`. It passes with the manual's region, and is expected to fail with `us-east-1`.

## Cost

None, since only the manual changed.

## What failed

The model that worked on disks tried again to refute the argument, and could not. With the clock held still, boto3 1.45.11 gave the same URL with and without each of six options: `Range` and `IfMatch` on a read, `IfMatch`, `IfNoneMatch` and `ContentLength` on a write, and `IfMatch` on a delete. Presigning sends the server nothing. So a server must treat both URLs alike, and each way of doing that breaks something:

| Way | What it breaks |
|---|---|
| Refuse version 2 | Every URL from boto3's defaults, and at an upgrade those that are already handed out |
| Refuse it only for writes and deletes | Every such upload. A range is still dropped |
| Let it only create objects | Every such replacement, and the retry of an upload. A length is still dropped |
| Let each tenant turn it off | Nothing, but the bug stays by default |

The first would close the hole, so this is no limit. It needs a decision to drop a listed feature.
