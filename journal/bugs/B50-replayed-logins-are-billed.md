# B50: a relay's logins were billed

## Found by

The model that tested the operator's tools.

## How it showed

A host that cut its link raised an idle tenant's bill from 200 requests to 8,200. Moves raised it too.

## Cause

An owner billed all that came through a tunnel.

## Fix

A tunnel's preface says how many of its first requests and bytes are the relay's own, or have been sent before. The owner leaves those and their
replies out.

## Test

`tests/clients/test_relays_costs.py`.

## Cost

The bill can be a little too low after a move or a failover. An oversize request's bytes are not billed through a relay.

## What failed

Nothing.
