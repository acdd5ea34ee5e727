# B1162: a stopping host answered an S3 read with 503

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

After SIGTERM, a relay answered `GET` with 503, though the tenant's owner was well.

## Cause

A stopping host opened no tunnel for any S3 request. That was meant to keep a write from being cut off.

## Fix

Only writes are turned away. The host waits for a read from its start, where it waited only from its answer.

## Test

`pytest tests/clients -k B1162`. The independent rule for orderly stops no longer excuses that 503, and a planted lie guards it.

## Cost

Where a whole fleet stops, a read looks for an owner for some seconds before it fails.
