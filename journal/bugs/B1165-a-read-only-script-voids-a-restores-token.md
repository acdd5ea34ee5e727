# B1165: a read-only script voids a restore's token

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

A tenant authorised a restore, and then ran a new script with `EVAL_RO`. The restore failed with "the authorisation is not valid", and changed nothing. The manual asks the tenant only to stop writing.

## Cause

Storing the new script was a commit, which moved the head that the token names.

## Fix

While a tenant is kept still for a restore, a script that `EVAL` or `EVAL_RO` brings stays in memory, where `EVALSHA` finds it. It is stored when it is next run after that. `SCRIPT LOAD` promises to store its script, so it is still a write.

## Test

`pytest tests/clients -k B1165`.

## Cost

Such a script does not outlast its owner.
