# B1440: a secret was readable once it had been moved

## Found by

A lead of the model that reviewed the fixes.

## How it showed

After `mv app old`, the program read its live secret at `old/secret`. Renaming the file itself did the same.

## Cause

The fix of [B843](B843-a-program-read-its-secret-file.md) knew each version by its path, and forgot one that was no longer there.

## Fix

The run keeps a handle on the last eight versions, and asks Linux where each is before it shows any new entry: `crates/run/src/sandbox/hidden.rs`.

## Test

`pytest tests/clients -k B1440`.

## Cost

Up to eight descriptors. The folders on the way to a moved version are shown entry by entry too.

## What failed

A secret that moves into a folder which is shown already is readable there until the next look, half a second at most on an idle machine. That is B843's limit.

## Still open

The model that tried to break this fix read the secret in four more ways. Three last for good: a new hard link, a version whose folder is renamed before the run has seen it, and a fresh start by `--restart` after the move. The fourth lasts milliseconds: a folder that is renamed a second time shows the secret at the place that it has left, likely since `admit` runs before `prune`. The hard link has an expected-failure test.
