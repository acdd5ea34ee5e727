# B924: `tenant list` ignored `--timeout`

## Found by

The model that tested the operator's tools.

## How it showed

It failed after 2 s without the ledger.

## Cause

It shared the survey of `status`, which must not wait.

## Fix

The survey takes its patience as an argument.

## Test

`pytest tests/clients -k B924`.

## Cost

None.

## What failed

Nothing.

## Recoveries

A recovery, clone or restore whose host hung amid the copy went on to wait as long as a whole copy may take. `send_chunks` now says how long the reply may take, which is no time after a send has timed out. A host that hangs once it has everything is still given the whole time.
