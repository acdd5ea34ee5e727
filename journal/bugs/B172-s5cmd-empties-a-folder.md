# B172: `s5cmd sync --delete` empties its folder when a listing fails

## Found by

The model that tested programs and S3 after the first fixes.

## How it showed

After ten minutes of 503, or at once after a new secret, s5cmd 2.3.0 deleted every local file and exited 0: 6 runs of 6. `aws s3 sync --delete` exits 1 and keeps them.

## Cause

s5cmd prints the error, and goes on with an empty source. Every answer of Keelbox was an error, as promised, and the bucket was untouched.

## Fix

It is no fault of Keelbox, and no answer could prevent it. [The manual](../../docs/files.md) warns of it.

## Test

`pytest tests/clients -k B172` asserts what the manual says: with a wrong secret s5cmd empties the folder, and the aws CLI keeps it.

## Cost

None.

## What failed

`--exit-on-error` changed the status, and in an outage the files still went.

A second try at refuting it, for 0.9.0, found nothing. A client with a wrong secret must be told nothing of the bucket, so no listing can be given. Never answering would only put the error off until the client's time-out, and would hide the cause from every other client.
