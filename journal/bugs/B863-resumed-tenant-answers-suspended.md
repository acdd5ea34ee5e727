# B863: a resumed tenant still answered `SUSPENDED`

## Found by

The model that reviewed earlier fixes.

## How it showed

A client that had logged in during the suspension got `SUSPENDED` at its next request, however much later.

## Cause

The conversation repeated what the login had found.

## Fix

That request has the login tried again, and runs if it succeeds.

## Test

`pytest tests/clients -k B863`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
