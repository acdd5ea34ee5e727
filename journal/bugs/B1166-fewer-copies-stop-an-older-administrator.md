# B1166: after `copies` is lowered, an older administrator's file creates no tenant

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

`copies` went from 3 to 2, and the hosts restarted with their new bundles. A provisioner that had been issued before could not create a tenant. It was told to give the host its new bundle, which the host had.

## Cause

An administrator's file keeps the `copies` of its day, and a host refuses a creation that asks for more than its bundle has. That check is there because a host may keep an old bundle.

## Fix

Each run of `init` has an edition, which it puts in the hosts' bundles and in `admin.toml`. An issued file inherits it. If a host names another number of copies, the administrator asks for its edition, and believes the newer. So an old bundle is still refused.

## Test

`pytest tests/clients -k B1166`.

## Cost

It needs level 8, and bundles that this release has written. The edition is a comment in the file, and follows the old bytes in a bundle, so 0.7.0 reads both.

## What failed

Keeping the number in the ledger was rejected. `init` runs offline, so a raised number would not be there until some host had restarted.
