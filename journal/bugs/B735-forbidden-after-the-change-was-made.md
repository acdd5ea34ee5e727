# B735: an administrator that was revoked amid a change got `forbidden`, though the change was made

## Found by

The independent check, `tests/independent/service.py`.

## How it showed

The check said that an audit lacked one successful suspension and one successful rotation. Both had held, and the audit was right. Each time, another administrator had just made the same change, and had got 401.
So the check ruled that order out, as any caller would. The successful suspension had found the tenant suspended, and the two rotations had shared one new secret.

## Cause

An operation sends its order, and then reads the result from the ledger. If its credential was revoked in between, that read failed, and the reply was the same as for a request that was never begun.
So a rotation or a deletion could take effect while its caller was told that it was not allowed. `admin issue` also removed the new key's file in that case.

## Fix

A connection counts the requests that can change something. An operation that has sent one, and then fails with its credential revoked, gives `unavailable` (503), and says that the change may have been made.
A repeat gets `forbidden`. The rule is in `crates/admin/src/doubt.rs`, for the commands and the API alike. What the nodes do is unchanged.

The check now also objects to a change that only a `forbidden` order can explain. It already let overlapping rotations share a change, but only if both had succeeded. One whose outcome is in doubt now counts too.

## Test

`pytest tests/clients -k B735` revokes a caller of the API after its rotation is in the chain, and a command after its first creations.

## Cost

The API shares a connection between one caller's requests. So as that caller is revoked, a request that changed nothing can get 503 for its neighbour's change.

## What failed

The first guess was that a fence which the audit calls `other` had undone a change. Those fences are orders that asked for what was already so.

Letting the check take any overlapping `forbidden` as a doubt would have been less work. But then no caller could trust a 401. Letting a revoked caller read its result would weaken the revocation.
