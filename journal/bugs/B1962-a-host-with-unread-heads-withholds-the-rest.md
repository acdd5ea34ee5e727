# B1962: a host with an unread file withholds the heads that it does have

## Found by

The model that tested [B1960](B1960-unread-heads-passed-for-none.md)'s fix. It came with that fix, and is in no release.

## How it showed

Every holder of a tenant had once started with its file `heads` unreadable, and so had a `heads.unread`. Later `SET n 3` was acknowledged, and the ledger went back. `reinstate` listed only the old head, and said to start a host that was running, or to give `--without`.
With `--without` it exited 0, and `GET` gave 2. That was seen five times on real processes, with one copy and with three.

It gave 3 with readable files, with one such host of three, and if `heads.unread` was removed first. Neither `status` nor `reinstate` names the file.

## Cause

`Env::recheck` fails as a whole while the host has an unread file, so the command never hears of the heads in that host's memory, and takes it for silent.

## Fix

Open. The answer should bring those heads and say that there may be more, as a host's recollection does. `reinstate` and `status` should name the file.

The write is not erased. Remove `heads.unread`, restart the host, and run `reinstate --keep`.

## Test

None yet.
