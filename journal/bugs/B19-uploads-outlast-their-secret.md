# B19: uploads outlasted their secret

## Found by

The model that tested S3.

## How it showed

96 trickling uploads stayed open after their URL had expired and the secret was rotated, and the tenant's new requests got 503.

## Cause

Nothing in `s3` waited for the end of a session, and a signature's age was judged only after the body.

## Fix

A body is read only while the session stands and the signature could still store it. `s3/src/http/ending.rs` closes a connection whose secret has
ended, 2 s after its last answer at most. A relay closes its client when the owner closes in order. A move closes nothing.

## Test

`tests/clients/test_s3_endings.py`: uploads, XML bodies, an unread download and idle connections, for a rotation and a deletion.

## Cost

One more task for each connection; not measured.

## What failed

A relay whose client is not reading a download notices only when the client reads on, or after 60 s.
