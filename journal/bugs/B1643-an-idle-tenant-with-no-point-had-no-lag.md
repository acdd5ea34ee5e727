# B1643: an idle tenant whose points were gone had no lag

## Found by

The model that tested the operator's tools.

## How it showed

After `archive forget` or a put-back, the store took no new copy. `status` still said that the archive had every write.

## Cause

An archiver told a host only of the tenants that the host had named, and a host names no idle tenant that it believes to be stored.

## Fix

Each round also tells of every served tenant that the archive is behind on.

## Test

`pytest tests/clients -k B1643`.

## Cost

One more lookup for each tenant in a round.
