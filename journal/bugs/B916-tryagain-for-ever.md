# B916: work that could never fit got `TRYAGAIN` for ever

## Found by

The models that tested the Redis protocol and under stress.

## How it showed

`XTRIM` of 800,000 entries, and `XGROUP DESTROY` with 400,000 pending, got `TRYAGAIN` on an idle host.

## Cause

One ran out of time before it met the limit of work. The other needed more memory than any transaction can have.

## Fix

A long trim copies what stays, as `LTRIM` does. A command that knows its size checks that first, and gets `ERR` at once. So does a transaction that outgrows the host's pool. A large group leaves its entries to the background.

## Test

`pytest tests/clients -k B916`.

## Cost

A new kind of entry in `Due`, behind level 8. A consumer with over about 300,000 pending entries gets a quick `ERR`, until some are acknowledged. Before level 8 its group does too.

## What failed

The first fix only refused such a group. A consumer's entries cannot be left to the background, since they lie among its group's, which stay in use. `COPY` and a long trim copy all of a stream's entries, so they must pass over those that await deletion, or the copy would keep them for ever.

The model that tried to break this got `TRYAGAIN` for a group of 300,000 consumers. Each now counts for more work, so that this should get `ERR`. That was not run again.
