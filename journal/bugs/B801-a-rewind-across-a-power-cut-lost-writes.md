# B801: a ledger that went back across a power cut lost writes in silence

## Found by

The model that tried the known limits on real nodes.

## How it showed

Every node lost power, and the replicas came back on older disks. Tenants were served without their last writes, which all three holders had. One old replica and `ledger give-up` did the same.

## Cause

Hosts sync the heads that they have seen about 2 s late. The commits were durable, but a plain crash leaves commits past the head too, so a boot ignored them.

## Fix

Each commit has a [stamp](../stamps.md). A boot that finds the ledger behind one gives the chain the check of a forced ledger.

## Test

`pytest tests/clients -k B801`, and `NoStamps` in the model of forcing.

## Cost

About a dozen bytes in each commit. A first boot makes one more call to the holders. A takeover soon after a link to the ledger has opened waits up to 2 s for a silent mirror.

## What failed

The first version always waited those 2 s, and two of the simulator's failovers took 2.5 s. A host that has heard the owner since the link opened now waits 0.3 s.
