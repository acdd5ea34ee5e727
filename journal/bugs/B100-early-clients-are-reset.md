# B100: Early clients were reset as the program began to listen

## Found by

The model that tested programs and volumes.

## How it showed

Of 300 clients that waited for a published port, some were reset just as the others were answered.

## Cause

An attempt was refused before the program listened, and judged after another client had got through. So the refusal passed for a final one.

## Fix

A refusal is final only if the program had listened before that attempt began.

## Test

`tests/clients/test_run_endings.py`: `test_early_clients_are_all_answered`.

## Cost

None.

## What failed

Nothing.
