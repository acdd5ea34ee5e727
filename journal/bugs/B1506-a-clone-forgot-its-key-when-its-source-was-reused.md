# B1506: a repeated clone was refused once its source's name was reused

## Found by

The model that tested the operator's tools.

## How it showed

The same request, with the same idempotency key, got 409. After the clone's deletion it got 201, and copied the name's new tenant.

## Cause

The request's id had the source's present id, and not the name that was sent.

## Fix

From level 8 on it has the name. A repeat knows its tenant by either id.

## Test

`pytest tests/clients -k B1506`.

## Cost

A clone that was made before level 8 keeps its old id, and so the old behaviour.
