# B821: `s5cmd mv "a b"` copied `a+b`, and deleted its source

## Found by

The model that tested files.

## How it showed

The move exited 0, and the bytes of `a b` were gone.

## Cause

s5cmd escapes a copy's source as a query. Keelbox decoded only `%XX`.

## Fix

A `+` there is a space. That S3 does the same rests on public reports.

## Test

`pytest tests/clients -k B821`, which fails on 0.7.0. `test_s3_tools.py` moves a key with a plus through the aws CLI, rclone, s3cmd and s3fs.

## Cost

A caller that sends a plus unescaped must now write `%2B`.
