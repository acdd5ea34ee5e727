# B1321: a refused login was forgotten after a resumption

## Found by

The model that tested the clients.

## How it showed

A client logged in to a suspended tenant, and was refused a login for another. After the resumption, its next write landed in the first tenant.

## Cause

The guard did not count a client of a suspended tenant as logged in. Since B863's fix, such a client is served after the resumption.

## Fix

One function names the connection's tenant, suspended or not, and the guard uses it.

## Test

`pytest tests/clients -k B1321`.

## Cost

Nothing.
