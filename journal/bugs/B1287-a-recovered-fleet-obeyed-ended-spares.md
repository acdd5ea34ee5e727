# B1287: a recovered fleet obeyed a revoked operator's spares

## Found by

The model that tested the operator's tools.

## How it showed

After `archive recover`, the spares shut two real replicas out.

## Cause

The recovery carried revocations over, and not the end of spares.

## Fix

It ends spares in the new fleet if the archive's had done so, or had revoked an operator.

## Test

`pytest tests/clients -k B1287`.

## Cost

One decree.
