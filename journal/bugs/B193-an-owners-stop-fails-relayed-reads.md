# B193: an owner's stop failed S3 reads at other hosts

## Found by

The model that tested the clients a third time.

## How it showed

Each connection through a healthy relay got one `503 FENCED` when the owner had SIGTERM.

## Cause

The fix of [B171](B171-a-move-fails-s3-requests.md) has a former owner tell a relay that the tenant has moved. A stopping host failed before it came to that, and the tests only moved.

## Fix

It tells the relay the same when it is stopping or cut off.

## Test

`test_an_owners_stop_fails_no_read_at_another_host`, in `tests/clients/test_relays_oddities.py`.

## Cost

None.

## What failed

Nothing.
