# Room that was given stays given

## The problem

Each volume was offered all that the quota left, and can have 96 MiB under way. So two writers overdrew the quota by more than the 64 MiB for rewrites, and four by more than the 192 MiB at which volumes are lost ([B3057](bugs/B3057-two-writers-stopped-every-overwrite.md)).

## Dividing the last room

None of the others was built.

| Option | Result |
|---|---|
| An equal share of what is left | With a database open beside it, one write of 600 MiB is refused though 700 are free |
| What is left, less the others' promises | An idle volume renews its promise only once a second, so a quick writer is refused while there is room |
| **An equal share of what is left plus 96 MiB, and all of it if that share is over 96 MiB** | Chosen. One or two volumes see no change. More overdraw the quota by about one window together |

That alone was not enough, since volumes that open together first hear of larger shares. So a run also waits while a quarter of its room is under way, which refuses nothing. It never waits below 8 MiB: with 1 MiB, a program with a small quota could no longer write while the ledger was away.

| Volumes that run `dd bs=1M` together, and the quota | Overdraft with shares alone | With the wait too |
|---|---|---|
| 2, 140 MiB | 23 MiB | 7 MiB |
| 4, 300 MiB | 115 MiB | 18 MiB |
| 8, 140 MiB | 189 MiB, and rewrites failed | 54 MiB |

Each is one run of a debug build on a busy machine, with the ledger 30 ms away.

The bound is not strict, since a volume that is stalled keeps a share that was worked out earlier.

## Claims

A write is admitted whole. So a share refused one that fitted ([B3302](bugs/B3302-idle-volumes-refuse-a-write-that-fits.md)), and a share that was not divided admitted two that did not ([B3370](bugs/B3370-two-large-writes-got-the-same-room.md)).
Only the last option was built. The figures are arithmetic, for eight volumes and 399 MiB left, where a share is 62 MiB and volumes are lost at 192.

| Option | Result |
|---|---|
| Give all that is left to any run that asks again | Three writes of 390 MiB overdraw the quota by 771 |
| Give it to one volume at a time | The others keep their shares for up to a second. One write of 390 MiB and seven of 60 overdraw it by 411, where they had by 21 |
| Refuse a call whose room another volume has claimed | A write that was killed, or only overwrote, would cause `ENOSPC` for what fits |
| **Beside other volumes every write of over 8 MiB claims, and so does any call that would be refused. One that meets another's claim waits** | Chosen. The shares then only bound small calls, which are paced |

The first build failed in three ways, and tests showed each.

| What it did | What went wrong | What it does now |
|---|---|---|
| The owner counted a claim down as bytes arrived, and ended it after 5 s without any | On a slow disk, generations ended and changes were sent again. Claims lapsed, and in one of six runs all seven writers lost their volumes | A claim lasts until its run says that it needs less, or has been gone for 3 s. A run tells each new connection what it holds, and a resumed session gets no claim for 3 s |
| A lone volume claimed too | A program that was cut off from its owner could no longer write 30 MiB | A reply says whether other volumes are open |
| A run's threads claimed side by side | Each verdict was out of date when it came, and 11 writes of 10 MiB passed a quota of 95 | They claim in turn, and other calls leave the room free meanwhile |

A paused run keeps its claim until its connection is given up, after a minute. A run that needs over 3 s longer than another to find a new owner can still lose its room to that one.

## The room for rewrites

The owner cannot tell a rewrite that adds bytes, as into a forgotten hole, from a write that was given room.

| Option | Result |
|---|---|
| Let rewrites use the whole overdraft | One sparse file could use it up, and stop every volume's rewrites |
| A second stored counter | It needs a level, and still cannot tell the two apart |
| **Count, for each connection, what it was given and what it has added** | Chosen. It changes no message or format. The stored overdraft still bounds a client that ignores its room |

## Starting at the quota

A database must start in order to delete, and first makes its lock file ([B3058](bugs/B3058-postgresql-could-not-restart-at-the-quota.md)). Asking only for that file's 100 bytes is enough at the quota, but not past it, where a deletion makes no room. So small files get 64 KiB out of the room for rewrites. Each file that is emptied renews 4 KiB, up to 64 KiB in one run ([B3303](bugs/B3303-lock-files-bought-room.md)). A run that opens a full volume begins with all of it, since a clean stop removes the lock file in the run before.
