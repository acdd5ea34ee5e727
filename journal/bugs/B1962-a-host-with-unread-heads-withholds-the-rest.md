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

The answer brings those heads, and says that there may be more. `reinstate` weighs them, asks that host for its later commits too, and still waits for it unless it is named in `--without`.
`reinstate` and `status` name the file. Release 0.9.0 cannot read that answer, so it is given from level 10 on.

Counting the host as silent while using its heads was the first idea. A silent host is not asked for its commits, so that would have given up writes which only commits show.

## Test

`pytest tests/clients -k B1962`.
