# B934: a blocking time-out in hexadecimal was refused

## Found by

The model that tested against public reports.

## How it showed

`BLPOP key 0x1` got `ERR`.

## Cause

It was read with Rust's parser.

## Fix

What that refuses goes to the parser of `INCRBYFLOAT`.

## Test

`pytest tests/clients -k B934`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
