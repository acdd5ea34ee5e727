# B1805: an import took a replica's expiry for writes

## Found by

A model that tested the clients.

## How it showed

`records import` from a replica with sessions exited 1, "was written to meanwhile", though nobody wrote.

## Cause

An import checks its source twice: by reading it again, and by its count of changes. A replica expires no key itself. Its primary sends it a deletion for each, and it counts those as changes.

## Fix

A replica's count is not used. The second reading, which allows for expiry, still finds any key that differs.

## Test

`pytest tests/clients -k B1805`.

## Cost

At a replica, a write that is undone before the second reading goes unnoticed. That is so already for one database of several, and for an export. The copy then equals what the second reading found.

## What failed

Subtracting the replica's count of `DEL` and `UNLINK` was rejected. It would excuse a client's deletion too, and so adds nothing to the second reading but a dependence on `commandstats`.
