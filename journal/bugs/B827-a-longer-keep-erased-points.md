# B827: a longer `--keep` erased points, unasked

## Found by

The model that tested what the manual and the journal admitted.

## How it showed

`--keep` went from 60 s to 300 s, and points that were under a minute old were gone.

## Cause

The steps between kept points were shares of `--keep`. A tenfold one thinned the daily points to one in ten days.

## Fix

The steps are always an hour and a day. The periods in which they apply are at least 2 hours and 2 days, and grow with a `--keep` over 30 days. So a longer one keeps all that a shorter one does.

## Test

`pytest tests/clients -k B827` lengthens it under a running archiver. A unit test in `retention.rs` compares eight lengths at 6,000 ages.

## Cost

A `--keep` of a year now keeps a point for each day, where it kept one in twelve. A `--keep` under 30 days keeps every point for longer than before, but its older points are now hourly and daily, where the steps were finer.
The first pruning after an upgrade thins those.

## What failed

Asking for `--yes` would have left an operator with no way to keep more without losing something. No rule whose steps grow with `--keep` can work: the coarser step always drops a point that the finer one keeps.
