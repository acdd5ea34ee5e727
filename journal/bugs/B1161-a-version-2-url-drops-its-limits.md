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
