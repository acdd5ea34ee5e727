# B3034: revoking a dead holder freed no tenant

## Found by

A model, testing the archive of release 0.9.0.

## How it showed

After a rewind, a dead host was revoked as the runbook says. `status` waited for nobody, but each tenant that it had held got `TRYAGAIN` for good.

## Cause

The check after a forcing left revoked hosts out of its canvass, and not out of its question to the holders.

## Fix

A revoked holder is left out if two others answer and have the head's version. An acknowledged write is on two holders, so one of those has it. With fewer, the error names `reinstate --without`.

## Test

`pytest tests/clients -k B3034`.

## Cost

None.
