# B1508: `host revoke` took an administrator's label

## Found by

The model that tested the operator's tools.

## How it showed

`host revoke bob --yes --retired` said that bob was revoked, and the operator bob went on working.

## Cause

The check knew only the caller's own label.

## Fix

It reads the roster.

## Test

`pytest tests/clients -k B1508`.

## Cost

None.
