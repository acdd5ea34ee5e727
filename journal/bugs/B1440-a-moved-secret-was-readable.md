# B1440: a secret was readable once it had been moved

## Found by

A lead of the model that reviewed the fixes.

## How it showed

After `mv app old`, the program read its live secret at `old/secret`. Renaming the file itself did the same.

## Cause

The fix of [B843](B843-a-program-read-its-secret-file.md) knew each version by its path, and forgot one that was no longer there.

## Fix

The run keeps a handle on the last eight versions, and asks Linux where each is before it shows any new entry: `crates/run/src/sandbox/versions.rs`.

The model that tried to break that read the secret in four more ways. Three are mended:

| Way | Now |
|---|---|
| A second rename of its folder, or a hard link beside it | A listed folder refuses a version by its inode, under any name |
| A hard link in another folder, as `cp -al` makes | If a version has more links than known names, the run searches the 20,000 entries nearest to it |
| A fresh start by `--restart` after a move | The places are noted in a file in memory, which the next sandbox inherits |

## Test

`pytest tests/clients -k B1440`.

## Cost

About a dozen descriptors. The folders on the way to a moved version or a hard link are shown entry by entry too, with B843's cost to `cp -x`. A search delays the start, or that look at the machine's files.

## What failed

A secret that moves into a folder which is shown already is readable there until the next look, half a second at most on an idle machine. That is B843's limit.

## Still open

A version that is installed and moved away between two looks is never known as one. It has an expected-failure test. Hiding files by their bytes would cover only a secret that the run has had.

A hard link beyond the search is a file like any other. Linux keeps no list of a file's names, and a walk of the whole filesystem has no bound.
