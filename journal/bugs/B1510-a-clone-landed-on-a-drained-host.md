# B1510: a clone landed on a host that was drained meanwhile

## Found by

The model that tested the operator's tools.

## How it showed

`host drain` said that the host could be stopped, and a clone that was under way then made its only copy there.

## Cause

The host was checked only before the copy, and a drain counts only heads.

## Fix

The host asks the ledger again just before it publishes the creation. It gives the copy up if it is drained.

## Test

`pytest tests/clients -k B1510`.

## Cost

One more trip to the ledger for each clone or recovery. A drain that begins and ends within the trip that follows still misses the tenant, which the host then hands on.
