# B838: starting replicas obeyed a revoked operator, and refused an issued one

## Found by

The model that tested the operator's tools.

## How it showed

After a power cut, with no host running, a revoked file could give a replica up and force the ledger. To an issued operator all replicas looked down.

## Cause

A replica took the roster from its applied state, and applies nothing until its start ends.

## Fix

Each group syncs the roster in its file `administrators`, and reads that before it takes an order. A replica tells `admin issue` and `admin revoke` that it has a decree only once it is in a file. A starting replica asks its peers for theirs each second, and again before it obeys an order.

A gap is left. The command gives each replica 2 s, and does not wait for the file if it revokes its own credential. So a power cut in that moment can leave the decree in the logs alone.

## Test

`pytest tests/clients -k B838`.

## Cost

One file written for each decree and group. `give-up` and `force` wait up to 300 ms for a hung peer.

## What failed

Taking decrees from the unapplied log was rejected. One that never commits would spread, and two operators that revoke each other could both be shut out.
