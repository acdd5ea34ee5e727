# B1161: a presigned URL of version 2 drops its limits (open)

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

boto3 with its defaults presigned a range of two bytes, a write with `IfNoneMatch` and a write of one byte. The first URL gave the whole object, and the others replaced it.

## Cause

Version 2 signs none of those options, and boto3 leaves them out of the URL. So Keelbox never sees them.

## Fix

None has been tried. Keelbox could refuse version 2 unless the tenant allows it. That would break programs that follow the released manual.

## Test

`pytest tests/clients -k B1161`. It is expected to fail.
