# B916: work that could never fit got `TRYAGAIN` for ever

## Found by

The models that tested the Redis protocol and under stress.

## How it showed

`XTRIM` of 800,000 entries, and `XGROUP DESTROY` with 400,000 pending, got `TRYAGAIN` on an idle host.

## Cause

One ran out of time before it met the limit of work. The other needed more memory than any transaction can have.

## Fix

A long trim copies what stays, as `LTRIM` does. A command that knows its size checks that first, and gets `ERR` at once. So does a transaction that outgrows the host's pool. A large group leaves its entries to the background. To remove a large consumer, the others are copied under a new number for their group, and the old one is left in the same way.

## Test

`pytest tests/clients -k B916`.

## Cost

A new kind of entry in `Due`, behind level 8. Before level 8, a group or a consumer with over about 300,000 pending entries gets a quick `ERR`.

## A stated limit

Such a consumer still gets `ERR` if the others of its group have half as many or more, or the quota has no room for their copy. The table of limits in `docs/records.md` says so. Its test asserts that the refusal is `ERR` and changes nothing, and that the consumer can be removed once some of its entries are acknowledged. Writing that test showed that memory can bind before work does: with `--memory=400MiB`, the edge is near 100,000 entries. That many could be removed at once in one trial, and not in another with other ids.

## What failed

The first fix only refused such a group. A consumer's entries alone cannot be left to the background, since they lie among its group's, and every `XPENDING` would have to pass over them. `COPY` and a long trim copy all of a stream's entries, so they must pass over those that await deletion, or the copy would keep them for ever.

The model that tried to break this got `TRYAGAIN` for a group of 300,000 consumers. Each now counts for more work, so that this should get `ERR`. That was not run again.
