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

The bound is not strict. A volume that is stalled keeps a share that was worked out earlier, and one write can be larger than a window.

## The room for rewrites

The owner cannot tell a rewrite that adds bytes, as into a forgotten hole, from a write that was given room.

| Option | Result |
|---|---|
| Let rewrites use the whole overdraft | One sparse file could use it up, and stop every volume's rewrites |
| A second stored counter | It needs a level, and still cannot tell the two apart |
| **Count, for each connection, what it was given and what it has added** | Chosen. It changes no message or format. The stored overdraft still bounds a client that ignores its room |

## Starting at the quota

A database must start in order to delete, and first makes its lock file ([B3058](bugs/B3058-postgresql-could-not-restart-at-the-quota.md)). Asking only for that file's 100 bytes is enough at the quota, but not past it, where a deletion makes no room. So small files get 64 KiB out of the room for rewrites. Each file that is emptied renews 4 KiB, up to 64 KiB in one run ([B3303](bugs/B3303-lock-files-bought-room.md)). A run that opens a full volume begins with all of it, since a clean stop removes the lock file in the run before.
