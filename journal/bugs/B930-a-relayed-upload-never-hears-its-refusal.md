# B930: a relayed upload never heard its refusal

## Found by

The model that tested files.

## How it showed

A slow upload that the owner refused at once got a broken connection after 10 s.

## Cause

The relay drained the body for only as long as it would a stranger's.

## Fix

The relay trusts the body if the owner calls the request authentic, and its session has not ended.

## Test

`pytest tests/clients -k B930`, which fails on 0.7.0.

## Cost

None.

## What failed

Trusting every body that the owner had asked for kept a revoked client's upload open, which B19's test caught. The first test sent 16 MiB, and passed on 0.7.0 too; it takes more.
