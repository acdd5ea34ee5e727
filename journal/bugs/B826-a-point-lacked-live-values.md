# B826: a point lacked live values, though `--once` and `verify` passed

## Found by

The model that tested what the manual and the journal admitted.

## How it showed

An owner had a damaged block in a deleted value, and its only mirror died. A transaction that deleted other keys waited, and then failed. The archiver copied the tenant during that wait, and no later point could be recovered.

## Cause

Past a bad block, a copy sends only the frames that are live in its version. The owner took its newest sealed version, and checked that it was anchored only in the copy's last reply. The earlier replies had already passed over the values
that the transaction deleted, and the archive counted those as copied. The version was then dropped.

## Fix

The owner waits until the version is anchored, and signs its point, before it sends any byte. What is dead in an anchored version is dead in all that follow it.

A gap that an earlier release left stays until its segment is cleaned, or the tenant is forgotten. `verify` cannot see it, and a recovery fails on it. By reading, a reinstatement that goes back to before an anchored version could also
bring a skipped frame to life. That has not been tried.

## Test

`pytest tests/clients -k B826` repeats the case, and compares the recovered tenant with its source.

## Cost

A large copy cannot begin while its tenant cannot anchor.

## What failed

Waiting only in the replies that skip something would also do. It lost because holding a version ([B834](B834-a-busy-tenant-got-no-point.md)) needs the point's times at the start anyway, and one rule is simpler than two.
