# B820: a range of names removed members outside it

## Found by

The model that tested against public reports.

## How it showed

With months scored 1 to 12, `ZREMRANGEBYLEX` from November on removed 11 members. Valkey removes 2.

## Cause

A name was looked for under the lowest score, so every member with another score lay past it.

## Fix

The search compares only the names. That is right whenever they rise with their ranks. For any other order the result stays unspecified, as in Valkey's manual.

## Test

`pytest tests/clients -k B820`.

## Cost

None.
