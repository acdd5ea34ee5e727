# B3010: `archive forget` erased an earlier customer while the ledger was silent

## Found by

A model, testing the archive.

## How it showed

A name was used again, and its new tenant had no point yet. With no majority in the ledger, or a mistyped `--config`, `archive forget NAME` erased the earlier customer's only copy, and exited 0.

## Cause

Every failure to ask the fleet was taken for "no fleet was named".

## Fix

A fleet that is named must answer, in all its groups, within `--timeout`. The way out is to name none. A repeat without `--id` is refused as a deletion's is, since the first run may have left only the name's next tenant.

## Test

`pytest tests/clients -k B3010`.

## Cost

With a lost fleet, `KEELBOX_CONFIG` must be unset.
