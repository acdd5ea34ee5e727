# B1289: sign-ups went to hosts with full disks

## Found by

The model that tested the operator's tools.

## How it showed

12 of 12 sign-ups landed on full hosts, and their writes got `TRYAGAIN` for some seconds.

## Cause

A full host hands its tenants over, and so looked the emptiest.

## Fix

A host comes last if its disk is bad, or those of all its mirrors are.

## Test

`pytest tests/clients -k B1289`.

## Cost

None.
