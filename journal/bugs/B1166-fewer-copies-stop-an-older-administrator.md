# B1166: after `copies` is lowered, an older administrator's file creates no tenant (open)

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

`copies` went from 3 to 2, and the hosts restarted with their new bundles. A provisioner that had been issued before could not create a tenant. It was told to give the host its new bundle, which the host had.

## Cause

An administrator's file keeps the `copies` of its day, and a host refuses a creation that asks for more than its bundle has. That check is there because a host may keep an old bundle.

## Fix

None has been tried. The ledger could hold the number, signed, for both to read.

## Test

`pytest tests/clients -k B1166`. It is expected to fail.
