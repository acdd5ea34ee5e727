# B1020: an abandoned `resume` of a host undid a later drain

## Found by

The model that tested the operator's tools.

## How it showed

An API process lost its links to the ledger amid the request. Its caller hung up, and drained the host through another process. When the links returned, the host took tenants again.

## Cause

The ledger's client sends a call again for as long as it is awaited, and the operation awaited it for 30 s.

## Fix

`drain` and `resume` drop the call when their caller leaves. From level 8 on, the ledger also counts each host's orders. An order names the count that it found as it began, and is turned down if the opposite one has come since.

## Test

`pytest tests/clients -k B1020`, and `cargo test -p keelbox-ledger a_resumption`.

## Cost

One more read for each order.

## What failed

Dropping the call was not enough, since a copy that is already on the network can arrive late.
