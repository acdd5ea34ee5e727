# B1160: a request with its bucket in the host's name reached another bucket

## Found by

The model that fixed B1100.

## How it showed

`GET`, `PUT` and `DELETE` of `/bucket/key`, signed for the host `photos.localhost`, read, replaced and deleted `key` in the tenant's bucket `bucket`. A stock client gets so far if that name resolves, and a wildcard covers it or the client checks no certificate.

## Cause

Every path was read as path-style, whatever the `Host`.

## Fix

The host that a client dials refuses a `Host` that is a possible bucket's name in front of one of its certificates' names (`s3/src/http/address.rs`). A name that a certificate spells out is served. So is one under a wildcard, unless its first label is another of the tenant's buckets. The owner checks that inside the request's own transactions, so it costs no trip to the ledger.

## Test

`pytest tests/clients -k B1160`.

## Cost

At `files.example.com` under `*.example.com`, a tenant that has a bucket `files` cannot use its other buckets, until the certificate spells that name out.

## What failed

The first fix looked only at the certificates. The model that tried to break it showed that it was wrong both ways. With the usual certificate for a domain and its wildcard it refused every path-style request, and with the wildcard alone it missed the bug.

Two other rules were rejected by reasoning. Refusing any name that begins with one of the tenant's buckets would shut a tenant with a bucket `files` out of `files.example.com`. Refusing every name that no certificate has would break proxies.

A client whose endpoint is itself a name that the host does not know still looks like a path-style client behind a proxy. Nothing in its request tells the two apart.
