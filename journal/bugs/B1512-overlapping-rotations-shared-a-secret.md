# B1512: overlapping rotations gave two callers one secret

## Found by

The model that tested the fixes of the core. The independent check had excused it.

## How it showed

In 6 of 10 pairs, both `rotate-secret` commands printed the same secret. Both recipients stayed in, and `audit` showed 14 of the 20 orders.

## Cause

A rotation took any new secret for its own, and printed the newest.

## Fix

It takes only the fence that follows the generation which it named. A fence names no request, so a host must have replied that it made that one. Otherwise it rotates again, from outside if the owner gave no reply.

## Test

`pytest tests/clients -k B1512`. The independent check no longer lets two administrators share a secret.

## Cost

A rotation that loses a race, or a reply, takes another fence. After a lost reply, `audit` shows two rotations for one command.

## What failed

The first verdict was "not a fault", since whoever may rotate may also read any secret. That was wrong: callers pass secrets on.

The first fix also took a fence that named its administrator, if the reply was lost. With hosts killed and paused, some pair then shared a secret in 7 of 10 runs, of about 240 rotations each.
