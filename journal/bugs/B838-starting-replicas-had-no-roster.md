# B838: starting replicas obeyed a revoked operator, and refused an issued one

## Found by

The model that tested the operator's tools.

## How it showed

After a power cut, with no host running, a revoked file could give a replica up and force the ledger. To an issued operator all replicas looked down.

## Cause

A replica took the roster from its applied state, and applies nothing until its start ends.

## Fix

Each group syncs the roster in its file `administrators`, and reads that before it takes an order. A replica tells `admin issue` and `admin revoke` that it has a decree only once it is in a file. A starting replica asks its peers for theirs each second, and again before it obeys an order.

The first fix left a gap: the command gave each replica 2 s, and did not wait for the file if it revoked its own credential. Now it succeeds only once most of each group have the file. A replica's refusal of a revoked credential says whether that is so.

A revoked host had the same opening, by reading: a replica that had agreed with its peers showed it locked history before it had applied the revocation. A replica now shows hosts no chain until it has applied all that is committed. That was not reproduced, and has no test of its own.
While a replica starts, a revoked host can still read its status, the replicas' addresses and the roster.

## Test

`pytest tests/clients -k B838`.

## Cost

One file written for each decree and group. `give-up` and `force` wait up to 300 ms for a hung peer.

## What failed

Taking decrees from the unapplied log was rejected. One that never commits would spread, and two operators that revoke each other could both be shut out.
