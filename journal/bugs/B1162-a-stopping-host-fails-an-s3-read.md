# B1162: a stopping host answers an S3 read with 503 (open)

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

After SIGTERM, a relay answered `GET` with 503, though the tenant's owner was well. Stock clients send it again.

## Cause

By reading: a host that is stopping finds no route for a new request, and `dispatch` in `s3/src/http/mod.rs` passes that error on.

## Fix

None has been tried. It could relay the read, and answer with `Connection: close`.

## Test

`pytest tests/clients -k B1162`. It is expected to fail.
