# B1903: a crash left the size of half an `fallocate`

## Found by

The model that tested the fix of [B1809](B1809-mariadb-cannot-start-at-its-quota.md).

## How it showed

A run was killed while its program allocated 1 GiB. The next run found a file of 12 MiB, although a crash is to leave a prefix of the calls. A program that sizes its file only if it is empty would go on with the short one. It was in no release.

## Cause

The file grew with each MiB of zeros, and those go in many changes.

## Fix

The first step sets the whole size, as 0.8.0 did, and the others fill the hole. An inode keeps only its 16 largest holes, so the run remembers this one itself.

## Test

`pytest tests/clients -k B1903`.

## Cost

After such a crash the file has its size and its bytes, but only part of its room. Another `fallocate` takes the rest.
