# B3069: `restore --on` took a drained host

## Found by

A model, testing the archive.

## How it showed

The host became the tenant's owner after `host drain` had said that it could be stopped.

## Cause

The restore looked the host up without the check that a move and a creation make.

## Fix

It makes that check for `--on`.

## Test

`pytest tests/clients -k B3069`.
