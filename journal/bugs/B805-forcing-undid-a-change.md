# B805: forcing undid a change whose command had succeeded

## Found by

The model that tried the known limits on real nodes.

## How it showed

The power failed just after a rotation, revocation, suspension or deletion, and the ledger was lost. After `reinstate`, the old secret worked again.

## Cause

Only a fence records such a change, and no host had synced it yet.

## Fix

The command has two hosts sync the fence before it succeeds (`Admin::make_lasting`). Other hosts stand in for holders that are down. So does a restore.

## Test

`pytest tests/clients -k B805`, and `ChangeIsNotRemembered` in the model of forcing.

## Cost

One more call, read of the ledger and sync for each such command. With fewer than two hosts running the change takes effect, but the command fails and says why.

## What failed

At first a change of quota waited too, which failed a story in which all three holders are down. A lost quota loses no data and lets nobody in, so it does not wait.
