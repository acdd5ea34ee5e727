# B881: a replica that reached no peer looked well

## Found by

The model that tested the operator's tools.

## How it showed

`status`, `/health` and the alerts said nothing, and the next loss of a replica stopped the fleet.

## Cause

Four places each judged a replica, and all took any follower for a voter.

## Fix

All four read `ReplicaStatus::trouble`. A replica that has heard no leader for 3 s has one.

## Test

`pytest tests/clients -k B881`.

## Cost

While a group has no leader, all its replicas fail `/health`.

## What failed

A new `ReplicaState` was rejected, since it could not say which peers a follower misses, which B880 needs.
