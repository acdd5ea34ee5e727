# B188: a full disk acknowledged deletes and saved no heads

## Found by

It was a lead in the list of known bugs. The model that tested the operator's tools a third time showed it.

## How it showed

Another program kept a disk full. Twenty deletes were acknowledged, the host restarted, and the ledger went back. All twenty keys were served again.

## Cause

The file of heads was kept out of the last room on purpose, to leave that to deletes.

## Fix

The ballast and the floor grow by what that file may yet take, and it is written as a delete is.

## Test

`test_a_full_disk_remembers_the_deletes_that_it_acknowledges`, in `tests/clients/test_disks_full.py`.

## Cost

The reserve is larger by twice the heads and 32 KiB.

## What failed

Only letting the file use the ballast would have starved deletes on a host with thousands of tenants. The test's first version, on ext4 and with no pause between deletes, passed without the fix.

The model that read the fix showed that the heads drained the ballast where another program took the freed room: deletes stopped after about 250. The room that was given up was not set aside for the file. Doing that changed nothing at first, because the wrapper that times a disk's calls dropped `reserve`, whose default did nothing. So the fix of [B78](B78-deletes-fail-while-another-program-fills-the-disk.md) had never set room aside either. The call has no default now.
