# Mirroring by state, and a journal on mirrors

## What a mirror is sent

The problem: a mirror may count for a write only if it has the whole version, and it may have been away, rewound or
half refilled. The first draft of the design compared file lengths, and lost to a hole before a power cut.

| Option | Why not |
|---|---|
| Ship a log of commits, with a separate snapshot transfer | Two paths, and the seam between them is where the hole was. Uploads and checkpoints write outside the commit order |
| The mirror opens each version and says "I have it" | A read of the commits back to the checkpoint for every write |
| **The owner keeps the byte ranges that each mirror has synced** | Chosen |

These were settled by argument; only the third was built. A byte has one legal value forever, so no message needs an
order or has to arrive once. Overflow needs no handling: a chunk that is not queued is a gap like any other. The rule is
one small type with no I/O, `Tally`, tested against a model that keeps every byte.

## A sync per region, or one journal

Three copies may add 2 ms to the p99. With a sync per region they added 5. Both were built: `d601429` syncs each region,
and `e065cd8` is a journal with no replay, fit only for measuring.

`keelbox bench`, 3 hosts of 133 tenants, the ledger 30 ms away, all on one otherwise idle 32-core machine and one disk.
Three runs of 6 to 8 s each, in turn. Write p99 in ms:

| Load a host | A sync per region | One journal |
|---|---|---|
| 1,200/s, one copy (the same code) | 38.2, 35.3, 36.3 | 34.7, 35.3, 35.3 |
| 1,200/s, three copies | 43.8, 40.1, 41.5 | 36.3, 37.2, 36.7 |
| 30,000/s, three copies, no bursts | 3,375, 3,535, 4,428, with failed writes in two runs | 288, 300, 294 |

The guess had been that the journal would matter only at high rates, since a mirror's sync runs beside the owner's. It
was wrong: the syncs of all the files on a filesystem queue for its one journal, so the mirrors' slowed the owners'.
Hosts with disks of their own still share each disk between one owner's tenants and twice as many copies.

The journal won, and `d6ee424` is the whole of it. What the trial left out:

- It acknowledged before it put the chunk into its folder. A mirror with a full disk would then acknowledge and fail for
  ever, and writes would be anchored with one copy. The put now comes first.
- A clone on the same disk replays and removes its twin's files. It renames them first, and the twin checks the name
  after each sync.
- Records name the tenant's sealed key, so a replay needs no ledger.

It costs small commits a second write on each mirror, up to 256 MiB of disk under load, and isolation: one thread writes
for all of a mirror's copies. Owners have no journal, since an owner's folder alone must hold its data.

## Both mirrors at once, or one at once and one lazily

A write waits for one mirror, and each commit went to both. At an ordinary peak no two commits share a message, so that was
two messages, two answers and two journal syncs for a write, and the largest part of a host's packets. In `aaffaee` one
mirror gets the commit at once, and the other with its link's next message or after a longest wait, which is also the hedge
against a stalled choice. A wait of 0 there is the old way.

Separate 8-core machines with four hosts each, 48 hosts at 1,200 writes/s, 10 s a run:

| Longest wait | Fleet's p50/p99, ms | TCP segments a second from a machine | Its busy cores |
|---|---|---|---|
| None | 36.7/44.2 | 90,000 | 4.7 |
| 8 ms | 37.1/43.2 | 67,000 | 4.4 |
| 4 ms, with the ledger's longer pace (kept) | 35.4/39.8 | 75,000 | 4.3 |
| 8 ms, likewise | 35.2/40.8 | 67,000 | 4.3 |
| 16 ms, likewise | 36.3/40.8 | 62,000 | 4.1 |

The first row also lacks the ledger's log written ahead. With two hosts on each 4-core machine, where the network had room, no
wait gave a p99 of 44.4, 4 ms gave 45.6 and 8 ms 45.1, on 2.5, 2.2 and 2.1 cores. So the guess that it would shorten the wait was
wrong: what it saves in queueing it loses by no longer taking the quicker of two answers. It stays for the packets, the syncs
and a tenth of the processor. The third copy is at most 4 ms later, well inside the ledger's round trip.

It broke one thing, which a test caught. A former holder is dropped only if every mirror has the last commit when the generation
ends, and with no delay to the ledger the lazy one never had. The drain of a busy tenant's holder ran for ever. A generation now
ends by giving its mirrors up to 100 ms to get level.

## When the slower mirror counts

"Whole" first meant level with the newest durable commit. Under steady load the slower of two mirrors is never level, so
it never counted, and a move to it would never have ended. For `status` and moves it now counts if it gets within a second
all that was durable at the start of that second. Anchoring still uses the exact rule, and so does dropping a former
holder, which is checked again after the drain.
