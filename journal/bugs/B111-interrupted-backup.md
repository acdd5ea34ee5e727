# B111: an interrupted backup left a hidden file

## Found by

The model that tried Keelbox as a new user.

## How it showed

A killed backup left its partial file for good.

## Cause

The file had a random name, and only its own process knew that it was partial.

## Fix

A partial file is named after its target and is locked while it is written. A backup removes every unlocked one in its folder.

## Test

`test_an_interrupted_backup_leaves_no_file`.

## Cost

Two backups to one path take turns.

## What failed

A file with no name would leave nothing at all, but NFS has none.
