# B1641: counts were left with hosts that were being retired

## Found by

The model that tested the operator's tools.

## How it showed

Three neighbouring hosts were retired together by the guide's steps. Another reader's total then fell from 1,001 requests to 0, with status 0.

## Cause

A reading left each host's counts with the two whose names follow, even if those were drained.

## Fix

Drained hosts are chosen after the others.

## Test

`pytest tests/clients -k B1641`.

## Cost

None.
