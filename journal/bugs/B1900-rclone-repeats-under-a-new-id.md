# B1900: rclone repeats an upload under a new id

## Found by

The model that tested the fix of [B1803](B1803-a-held-put-undid-a-newer-one.md).

## How it showed

The manual named rclone among the clients whose calls run once. A proxy held the first `PUT` of `rclone copyto`, which sent it again and succeeded. After a newer write the proxy let go, and the object went back to rclone's bytes.
The aws CLI and the JavaScript SDK passed the same trial.

## Cause

rclone 1.73 turns its SDK's retries off for an upload in one piece, and makes a new call itself. Its log shows two ids, each with `attempt=1; max=1`. The claim had rested on the header's name being in its binary.

## Fix

None: it is a limit. Nothing ties the two requests together, and the first one never reached the enclave. Their signed dates cannot order them, since clients' clocks may differ by half an hour, and a slow client would be shut out of every key that a quick one had written.

The manual now states the case. With `--s3-upload-cutoff=0` rclone sends each file in parts, whose attempts do share an id.

## Test

`pytest tests/clients -k B1900` holds an upload of the aws CLI, and of rclone with and without that flag.

## Cost

With the flag, a small file takes three calls.
