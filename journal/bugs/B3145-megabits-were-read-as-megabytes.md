# B3145: `--traffic 100Mb/s` set 100 megabytes a second

## Found by

A model, testing the archive. No release had it.

## How it showed

The command succeeded, with a limit eight times as high as was meant.

## Cause

Sizes ignore case.

## Fix

A rate that ends in a small `b` is refused, with the spelling for bytes.

## Test

`pytest tests/clients -k B3145`.
