# B804: `reinstate` dropped intact commits beside a bad block

## Found by

The model that tested the ledger.

## How it showed

Two holders had 20 commits past the head, and each had a different old block damaged. `reinstate --yes` went on from the head, and exited 0.

## Cause

A holder offered only versions that were whole on its own disk. With no offer, the head was the default.

## Fix

A holder heals what its commits need before it answers, and reads on past a damaged frame. While a holder's newest commit is in no version on offer, there is no default.

## Test

`pytest tests/clients -k B804`, and `DamagedTailIsDropped` in the model of forcing.

## Cost

Where no copy has the bytes, the operator must give the commits up with `--keep`.
