# Breaking the archive, imports, scripts and riding

A model that wrote none of them tried what landed between 0.5.0 and `972f8107`, with debug builds on one busy machine. It read the code for holes, and drove real fleets.
No fleet lost an acknowledged write. The seven bugs are all in the tools around the fleet, or in starting a sandbox.

## What broke

| Bug | Found by |
|---|---|
| [B450](bugs/B450-a-copy-misses-keys-after-a-restart.md): an import or export exited 0 with keys missing | Reading. The tests killed only Keelbox's side of a copy |
| [B451](bugs/B451-an-export-drops-a-hash-at-a-move.md): an export left out a large hash at a move | Reading |
| [B452](bugs/B452-recovery-skips-a-deleted-name.md), [B453](bugs/B453-a-repeated-recovery-tells-a-later-time.md), [B456](bugs/B456-a-replaced-tenant-counts-as-living.md): recoveries that are repeated, or that reuse a name | Reading, and asking what an operator does second |
| [B454](bugs/B454-a-sandbox-dies-at-its-start.md): one sandbox in 200 died at its start | A tally of every error that a fault run had retried |
| [B455](bugs/B455-a-second-archiver-reports-damage.md): an archiver reported damage that was not there | The same tally |

The runs that showed the last two both passed, since they retried on errors. Print what a fault run retries, and account for each line.

## What held

| Subject | Tried | Result |
|---|---|---|
| Scripts, all types, databases and flushes | Three tenants each ran random scripts beside a real Valkey, with `SWAPDB`, `MOVE`, and flushes of up to 66,000 keys. Three runs on 3, 4 and 5 hosts had 8,815 steps and 150 faults: kills, pauses, stops, power cuts on ext4, frozen, full, dead, emptied and rewound disks, moves and drains | Every comparison of all keys matched |
| Clones and recoveries | In those runs, a tenant was replaced 267 times by its clone or its recovery, often straight after a large flush, and the copy carried on. An archiver pruned meanwhile | Each matched Valkey, and the archives verified |
| Riding | Small writes and reads on six tenants, with two and with three copies. 111 faults: power cuts of all hosts with none, one or all replicas, two or three frozen disks with a restarting replica, two full disks, and an old disk under a host or a replica | All 87,089 acknowledged pushes were at their places. No refused one appeared, no read went back, and the audits passed |
| Queues and messages | A script pushed, added to a stream and published, for four `BLMOVE` clients, two of `XREADGROUP` and four subscribers, through 30 faults | All 4,503 acknowledged jobs arrived, none twice. No subscription had a message twice or out of order |
| Messages through moves | 70 moves and new quotas in quick succession, on six hosts | Six subscribers each got all 7,645 messages once, with no error |
| Flushes | At a full quota, undone by a script, with `WATCH`, in 16 large databases at once, before a crash, and under waiting clients | As the manual says |
| What a copy holds | Lifetimes whose start was not yet stored, loaded scripts, an open multipart upload, an empty tenant, a new quota, and a volume under a running SQLite beside uploads | A lifetime ended in the same millisecond. SQLite's check passed, with every row that had been printed |
| The archive's history | Points before and after a restore, a reinstatement, a deletion and a reused name, and a lost fleet with and without `--at` | Each gave its time's value |
| The archive's storage | Each object cut, emptied or removed, stray files, a full disk, nine power cuts, and a read-only mount | Damage was named, and made no tenant. The rest verified or recovered |
| Clones that fail | A host killed at ten moments, and too little room | A whole tenant or none. One left the leftovers that the manual describes |
| Heavy overwrites | 6 GB over about 100 MB of keys, with clones, recoveries, kills and spoilt bytes | The region had 171 to 307 MiB in 12 samples. It never reached the brake's mark, so the brake was only read |
| The scrub | Other bytes spoilt on each of three holders, and `scrubbed` overwritten | All were healed or cleaned away unread |
| The planner | Seven hosts and three replicas started up to 7 s apart, two dead disks, the drain of a dead host, and one whose host was killed | The start moved no tenant. Both drains ended, and every tenant got its copies back |
| Upgrades | Four fleets of 0.5.0 lost power under load, as a flush of 200,000 keys ran, some with a node down or amid a move | They opened with every acknowledged write and lifetime |
| Typed input | 14 URLs for an import, scripts saved in 12 ways, and variants of `ca.pem` and `archiver.toml` | The same result, or a refusal |

## Seen, and left

- An import can raise a stream's `max-deleted-entry-id`, if a pending entry had been trimmed. It did for up to 45 of 1,296 random streams and sorted sets. The entry's stand-in is deleted, and `XSETID` cannot set that id back to zero.
- `archive recover --at` exits 1 for each tenant that has no point so early, also one that did not yet exist. It names them, and recovers the rest.
- At a full quota, a transaction or a script that flushes a large database and then writes gets `OOM`, and has no effect. The two succeed as separate commands.
- An archive on a full disk cannot be pruned, since a pruning writes before it deletes.
- The fix of [B316](bugs/B316-usage-misses-a-size.md) is sound, but keeps only a host's last answer. On a host where some tenant is always booting, a size that an earlier answer had can still be missing.
- An import that has `rediss://` for a plain port, or `redis://` for a TLS port, fails with the library's words, which do not name the cause.
- Scripts and pub/sub still have no seeds in the simulator. A script runs in a real process, on the real clock.
