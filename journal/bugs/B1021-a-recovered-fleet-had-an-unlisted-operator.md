# B1021: a recovered fleet had an operator that it did not list

## Found by

The model that tested the operator's tools.

## How it showed

An operator that was issued `--by-authority` worked in the new fleet. `admin list` lacked it, and `admin revoke` knew no such label.

## Cause

The authority's certificates need no decree, and a recovery took over only the revoked ones.

## Fix

A recovery lists all of them, as issued by whoever runs it.

## Test

`pytest tests/clients -k B1021`.

## Cost

One decree for each.

## What failed

Revoking them was rejected, since the recovery may be running with one.
