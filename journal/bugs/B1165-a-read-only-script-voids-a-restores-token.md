# B1165: a read-only script voids a restore's token (open)

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

A tenant authorised a restore, and then ran a new script with `EVAL_RO`. The restore failed with "the authorisation is not valid", and changed nothing. The manual asks the tenant only to stop writing.

## Cause

Not traced. It seems that storing the new script is a commit, which moves the head that the token names.

## Fix

None has been tried. The script could stay in memory while a restore is asked for.

## Test

`pytest tests/clients -k B1165`. It is expected to fail.
