# B1160: a request with its bucket in the host's name reached another bucket

## Found by

The model that fixed B1100.

## How it showed

`GET`, `PUT` and `DELETE` of `/bucket/key`, signed for the host `photos.localhost`, read, replaced and deleted `key` in the tenant's bucket `bucket`. A stock client gets so far if that name resolves, and a wildcard covers it or the client checks no certificate.

## Cause

Every path was read as path-style, whatever the `Host`.

## Fix

The host that a client dials refuses a `Host` that is a possible bucket's name in front of one of its certificates' names (`s3/src/http/address.rs`). A name that a certificate spells out is served.

## Test

`pytest tests/clients -k B1160`.

## Cost

A fleet whose certificate has both `files.example.com` and `*.files.example.com` no longer serves S3 at `west.files.example.com`, until the certificate spells that name out.

## What failed

Two other rules were rejected by reasoning. Refusing a name that begins with one of the tenant's buckets would shut a tenant with a bucket `files` out of `files.example.com`. Refusing every name that no certificate has would break proxies.

A client whose endpoint is itself a name that the host does not know still looks like a path-style client behind a proxy. Nothing in its request tells the two apart.
