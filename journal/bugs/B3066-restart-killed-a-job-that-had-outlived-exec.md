# B3066: `restart` killed a job that had outlived its `exec`

## Found by

A model, testing programs and volumes.

## How it showed

A job under `nohup` was killed halfway by the next restart, in silence.

## Cause

The sandbox took a job off the list of those to spare when its client went.

## Fix

It stays listed until its first process has ended.

## Test

`pytest tests/clients -k B3066`.

## Cost

A thread waits for it.
