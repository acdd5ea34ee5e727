# B916: work that could never fit got `TRYAGAIN` for ever

## Found by

The models that tested the Redis protocol and under stress.

## How it showed

`XTRIM` of 800,000 entries, and `XGROUP DESTROY` with 400,000 pending, got `TRYAGAIN` on an idle host.

## Cause

One ran out of time before it met the limit of work. The other needed more memory than any transaction can have.

## Fix

A long trim copies what stays, as `LTRIM` does. A command that knows its size checks that first, and gets `ERR` at once. So does a transaction that outgrows the host's pool.

## Test

`pytest tests/clients -k B916`.

## Cost

A group or a consumer with over about 300,000 pending entries cannot be removed until some are acknowledged.

## What failed

Deleting those in the background needs a new kind of entry in `Due`, and was not built.
