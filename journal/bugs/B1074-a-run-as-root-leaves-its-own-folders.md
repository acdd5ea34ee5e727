# B1074: a run as root leaves folders that the archiver's service cannot write

## Found by

It was on the list of known bugs, with no script.

## How it showed

After `archive run --once` as root, new folders in another user's archive were root's.

## Cause

Folders are made when they are first needed, by whoever runs.

## Fix

After each write as root, the object and its folders are given to the owner of the archive's folder. Links are not followed.

## Test

`pytest tests/clients -k B1074`.

## Cost

None. If root is killed between making a folder and giving it away, its next run does that.

## What failed

Becoming the folder's owner lost by reasoning: that user may be unable to reach the folder by the same path.
