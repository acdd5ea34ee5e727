# B1440: a secret was readable once it had been moved

## Found by

A lead of the model that reviewed the fixes.

## How it showed

After `mv app old`, the program read its live secret at `old/secret`. Renaming the file itself did the same.

## Cause

The fix of [B843](B843-a-program-read-its-secret-file.md) knew each version by its path, and forgot one that was no longer there.

## Fix

No rename or hard link can leave a filesystem, and the sandbox now leaves the secret's out whole: [B843](B843-a-program-read-its-secret-file.md). A fresh start inherits which one that is.

## Test

`pytest tests/clients -k B1440`.

## Cost

As for B843.

## What failed

0.8.0 kept a handle on the last eight versions, asked Linux where each was, and searched the 20,000 nearest entries for hard links. A model that tried to break it read the secret after a second rename, through a link in another folder, and after a fresh start. Those were mended.
A version that came and went between two looks, and a link beyond the search, could not be: Linux keeps no list of a file's names.
