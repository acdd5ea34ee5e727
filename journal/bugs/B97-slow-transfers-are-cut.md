# B97: slow transfers were cut

## Found by

The models that tested S3 and as a new user.

## How it showed

A download at 12 KiB/s ended after 60 s. A live object's download ended after a cleaning. An upload that took over 10 s got a close in place of its 403 or 412.

## Cause

Linux calls a socket writable only once a third of its buffer is free. A reader that kept too many deleted bytes was cut off, even if its own were
only moved. A refused body was read for 10 s.

## Fix

A write that waits is tried every 2 s, on every port. A reader first looks its file up again, and goes on if it has the same version. A signed
request's refused body gets as long as a wanted one.

## Test

`tests/clients/test_s3_transfers.py`, and a reader of a moved file in `enclave/tests/files.rs`.

## Cost

One timer for each write that waits; not measured.

## What failed

At first each try sent one piece, so room that was there all along passed for progress. The model that reviewed the fix saw a client that
read nothing last 119 s.

A reader is still taken for silent if its kernel opens no window in 60 s. The sender cannot see the difference.
