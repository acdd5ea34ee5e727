# B1286: a revocation shut out a replica that was replaced amid an upgrade

## Found by

The model that tested the operator's tools.

## How it showed

An operator replaced a replica at level 7, and was revoked at level 8. The replica was refused for good.

## Cause

Nodes took an appointment only as a link opened at level 8, and never once its signer was revoked, even if the revocation had spared it.

## Fix

They take it from an open link as soon as the level allows, and whenever it would stand.

## Test

`cargo test -p keelbox-wire --test serials`.

## Cost

One more look at the roster for each read and write on a replaced replica's links.
