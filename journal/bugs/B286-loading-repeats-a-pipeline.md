# B286: redis-py applied one increment 11 times

## Found by

The model that reviewed 0.5.0.

## How it showed

Two of django-redis's increments went in one pipeline, and the first failed at the quota. The second took effect on each of redis-py's 11 tries.

## Cause

The fix of [B9](B9-django-redis-loses-increments.md) made `OOM` into `LOADING OOM`, on which redis-py sends the whole pipeline again. The rule that holds such a first reply back knew only the word `TRYAGAIN`.

## Fix

`resp/src/flight/first.rs` first works out what the client would be told, and holds it back if that invites a resend. If a write may have taken effect, the client gets the error without `LOADING`.
A second login on a connection obeys the same rule.

## Test

`tests/clients/test_first_replies.py`.

## Cost

An increment that fails is answered 50 ms later.

## What failed

Nothing.
