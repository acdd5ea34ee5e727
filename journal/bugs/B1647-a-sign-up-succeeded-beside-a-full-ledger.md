# B1647: a sign-up succeeded beside a full ledger

## Found by

The model that tested the operator's tools.

## How it showed

A sign-up got 201 for a tenant that took no writes.

## Cause

A full ledger keeps room for fences, so the creation lands. The host then waited only for a mirror.

## Fix

The ledger turns a creation away with `Full`, as it does an anchor. Every entry already says whether its group is full, so the rule is one line of the state machine, and adds no round trip.
It holds from level 9 on, since an older entry must replay as it ran. A creation that has landed is still known when it is sent again.

## Test

`pytest tests/clients -k B1647`, and `cargo test -p keelbox-ledger takes_no_creation`.

## Cost

None. The failed sign-up makes no tenant.

## What failed

The first fix only had the host fail if it knew the group to be full. It learns that only when one of its anchors is rejected, so until then a sign-up still succeeded, and afterwards the tenant was made all the same.
Asking the replicas at each creation would make every sign-up wait for a hung one.
