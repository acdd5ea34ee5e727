# B182: an upload in HTTP/1.0 hung in a relay

## Found by

The model that tested the clients a third time.

## How it showed

A `PUT` in HTTP/1.0, or with an empty `Expect`, got 200 at the owner. Through any other host it got a 503 after 60 s. The fix of [B171](B171-a-move-fails-s3-requests.md) caused it.

## Cause

A relay holds a body until the owner says `100 Continue`, which it says only to HTTP/1.1 that expects it.

## Fix

The relay always speaks HTTP/1.1 to the owner. It holds no body whose client has sent another `Expect`, since that header may be signed.

## Test

`test_an_upload_that_awaits_no_word_is_relayed`, in `tests/clients/test_relays_oddities.py`.

## Cost

None.

## What failed

Nothing.
