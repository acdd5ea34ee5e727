# B880: `can-stop` said yes, and the stop halted all writes

## Found by

The model that tested the ledger.

## How it showed

It allowed a stop beside a replica that heard no peer, a full replica, a full mirror, and two mirrors that did not hear each other.

## Cause

It asked whether the others were running, and not whether they could take writes.

## Fix

For a replica, some other must be in touch with a majority that vote and have room. For a host, the next owner must be in touch with a whole copy that has room. Replicas are judged as in B881.

## Test

`pytest tests/clients -k B880`.

## Cost

A new form of a replica's status, at level 8. Before that, `can-stop` cannot see a cut between two followers.

## What failed

Nothing.
