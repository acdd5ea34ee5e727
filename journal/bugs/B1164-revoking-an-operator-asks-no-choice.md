# B1164: revoking an operator asks no choice about what it issued

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

`admin revoke stolen` exited 0, and an operator that `stolen` had issued stayed active. The command names it, but only after the revocation.

## Cause

Only `--with-issued` ends them, and its absence is taken for a choice to keep them.

## Fix

The command takes `--with-issued` or `--keep-issued`, and the API `with_issued`. With neither it is refused, and names the working credentials that stem from the operator. The caller's own need no choice, since both flags spare them. One that is issued meanwhile makes the ledger turn the decree down, and the next try asks.

## Test

`pytest tests/clients -k B1164`.

## Cost

A script that revokes such an operator must add a flag.

## What failed

Ending them by default was [rejected before](../administrators.md): it would stop sign-ups whenever their operator leaves.
