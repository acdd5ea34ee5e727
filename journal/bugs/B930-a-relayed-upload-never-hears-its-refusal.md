# B930: a relayed upload never heard its refusal

## Found by

The model that tested files.

## How it showed

A slow upload that the owner refused at once got a broken connection after 10 s.

## Cause

The relay drained the body for only as long as it would a stranger's.

## Fix

The relay trusts the body as soon as the owner asks for it, or calls the request authentic. The first covers a refusal in mid-body.

## Test

`pytest tests/clients -k B930`, which fails on 0.7.0.

## Cost

None.
