# B14: two replies differed from Valkey's

## Found by

The model that tested Redis clients.

## How it showed

`INCRBYFLOAT n 0x10` was refused, and a range such as `[\xff-\x00]` matched other keys.

## Cause

The grammar of floats lacked C's hexadecimals. Valkey on x86 compares a pattern's bytes as signed.

## Fix

Both follow Valkey.

## Test

`tests/clients/test_against_valkey.py`: every range between six bytes, and 3,000 seeded hexadecimal texts.

## Cost

None.

## What failed

Nothing.
