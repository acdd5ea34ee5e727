# B1167: a time with a named zone is said to name none

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

`--at 2026-01-05T15:00[Europe/Paris]` is refused with "it names no time zone". The message suggests the same hour in UTC, which is another moment.

## Cause

`parse` in `keelbox/src/operate/moment.rs` falls back to a time with no zone, whose parser skips the brackets.

## Fix

A zone in brackets is looked up in the machine's time zone files. An unknown zone, and an hour that comes twice or not at all, are refused with the advice to write an offset.

## Test

`pytest tests/clients -k B1167`, and the test in `moment.rs`.

## Cost

None.
