# B832: a cell's recovery skipped a tenant, and exited 0

## Found by

The model that tested the archive.

## How it showed

A lost host owned `acme` and `acme-recovered`. With `--suffix -recovered`, `acme` got no successor and no message. The runbook's next step deletes it.

## Cause

A taken name is excused if the archive's tenant is the one that has it. The command looked the new name up among the old names, and so found the other lost tenant.
A name that the file listed was also excused, whoever had it now, and whichever point it was made from. So a file left from an earlier scare passed off last month's copy as today's.

## Fix

A taken name counts only if it is the lost tenant itself, or the very tenant that this file made, from the point that this run would take. Anything else fails by name.

## Test

`pytest tests/clients -k B832` has both cases.

## Cost

A repeat reads the points of the tenants that it has already made. One with a relative `--at` can now fail, since it asks for another point.

## What failed

Knowing the file's tenants by their secrets alone would fail a repeat after a rotation, so the file has their ids too.
