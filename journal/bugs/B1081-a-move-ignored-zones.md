# B1081: during a move, one zone could have every copy of a write

## Found by

A model that read the code. It had no script.

## How it showed

In the simulator. It was not shown on real nodes.

## Cause

A move's target can share a zone with a holder, and any two holders made a quorum. Afterwards the old owner was dropped, even if it was the only holder in its zone.

## Fix

While a tenant has extra holders and two share a zone, a commit waits for a second zone, if a holder there is keeping up. It gives that up after 1 s. A former holder that adds a zone stays until the tenant has joined its new cell.

## Test

The two stories marked B1081 in `checks/sim/tests/placement/zones.rs`.

## Cost

During such a move, writes wait for another zone, as they do before and after it.

## What failed

Nothing else was built. Always demanding two zones would stop writes that R17 allows, when the other zones' holders are down.
