# B1512: overlapping rotations gave two callers one secret

## Found by

The model that tested the fixes of the core. The independent check had excused it.

## How it showed

In 6 of 10 pairs, both `rotate-secret` commands printed the same secret. Both recipients stayed in, and `audit` showed 14 of the 20 orders.

## Cause

A rotation took any new secret for its own, and printed the newest.

## Fix

It takes only the fence that follows the generation which it named. That must name its administrator, and no host may have turned the try down. Otherwise it tries again.

## Test

`pytest tests/clients -k B1512`. The independent check no longer lets two administrators share a secret.

## Cost

A rotation that loses a race takes another fence. Two rotations by one administrator can still share a secret if they overlap and a host's reply is lost, since a fence names no request.

## What failed

The first verdict was "not a fault", since whoever may rotate may also read any secret. The tester refuted that: callers pass secrets on.

## What is left

The model that tested this fix killed and paused hosts amid one administrator's rotations. Some pair shared a secret in 7 of 10 runs, of about 240 rotations each. That is open, and has no test.
