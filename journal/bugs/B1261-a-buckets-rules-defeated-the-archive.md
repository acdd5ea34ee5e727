# B1261: a bucket's expiry rule or versions defeated the archive, unnoticed

## Found by

The model that read the manual's warnings.

## How it showed

A lifecycle rule erases old objects, in which an idle tenant's only point lies. Rounds and `verify` succeeded until it had done so. In a bucket with versions, `forget` said that it had erased what the bucket kept.

## Cause

The manual warned of both, and nothing checked.

## Fix

The headers of ordinary answers are watched. After `x-amz-expiration`, a round still makes its points, but complains and tells no host of them, so the lag's alert fires. `--once` and `verify` exit 1.
`forget` asks for a manifest that it has deleted, and exits 1 if the answer has `x-amz-delete-marker`.

## Test

`pytest tests/clients -k B1261`, against a mock that sends those headers. No real bucket with such a rule was tried.

## Cost

A server that expires objects without that header still goes unnoticed.

## What failed

Three designs lost by reasoning. Reading the bucket's configuration needs rights that an archiver's keys may lack. Refusing to start would end all archiving at an upgrade. A version's id in an answer does not show that older versions are kept.
