# B1160: a request with its bucket in the host's name reaches another bucket (open)

## Found by

The model that fixed B1100.

## How it showed

`GET`, `PUT` and `DELETE` of `/bucket/key`, signed for the host `photos.localhost`, read, replaced and deleted `key` in the tenant's bucket `bucket`.
The test sets the `Host` header by hand. A stock client gets so far only if that name resolves, and it accepts the certificate.

## Cause

`Request::parse` in `s3/src/request.rs` reads every path as path-style.

## Fix

None has been tried. A host could refuse a name that is one of its own with a label in front.

## Test

`pytest tests/clients -k B1160`. It is expected to fail.
