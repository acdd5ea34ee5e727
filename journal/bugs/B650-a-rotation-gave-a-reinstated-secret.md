# B650: `rotate-secret` could exit 0 with a secret that was already out

## Found by

A model that read the command, to judge whether overlapping rotations may share a secret.

## How it showed

In the simulator, the ledger lost a rotation. A second rotation read the old head and stalled, and the tenant was reinstated meanwhile. The second then succeeded with the first one's secret, which it should have ended.

## Cause

The command took any change of the secret for a new one. A reinstatement also changes it, to that of the head that it keeps.

## Fix

If the era has changed since it read the head, the command rotates again.

## Test

`a_rotation_does_not_take_a_reinstated_secret_for_its_own`, which fails without the fix.
