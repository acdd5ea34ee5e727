# B1020: an abandoned `resume` of a host undid a later drain

## Found by

The model that tested the operator's tools.

## How it showed

An API process lost its links to the ledger amid the request. Its caller hung up, and drained the host through another process. When the links returned, the host took tenants again.

## Cause

The ledger's client sends a call again for as long as it is awaited, and the operation awaited it for 30 s.

## Fix

`drain` and `resume` drop the call when their caller leaves. The write has no condition, so a copy that is already on the network can still arrive late.

## Test

`pytest tests/clients -k B1020`.

## Cost

None.

## What failed

Nothing.
