# B1043: `ZUNIONSTORE` added scores in another order than Valkey

## Found by

The model that tested the clients.

## How it showed

The sum of three scores differed in its last digit.

## Cause

The sets were taken as they were named. Valkey takes the smallest first.

## Fix

The union does too.

## Test

`pytest tests/clients -k B1043`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
