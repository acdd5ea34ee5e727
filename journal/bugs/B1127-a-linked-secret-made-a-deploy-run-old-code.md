# B1127: a linked secret made a deploy run the old code

## Found by

The model that reviewed the fixes. It was in no release.

## How it showed

With a link on the path of `--secret-file`, `keelbox restart` exited 0 and ran the old release. A program that was itself a link no longer found its modules.

## Cause

The fix of B843 froze every folder into which such a link led, even if it held the program too.

## Fix

A folder is frozen only if it holds nothing but the secret, or has Kubernetes's `..data` link on the secret's path. A link that leads to nothing but the secret is itself hidden, wherever it points later.

## Test

`pytest tests/clients -k B1127`.

## Cost

It left more of B843 open, until that was fixed in another way.

## What failed

An overlay can take out only a name that is known, and the next release's folder has none yet.
