# Where a write waits at a replica

## The problem

On [72 hosts](riding-on-72-hosts.md) the median write took 5.5 to 7.4 ms more than a bare echo, and the aim is 5. Under 72 stand-ins a replica took 0.9 cores, for an aim of 0.8, and [cargo doubled its wait](flat-witness.md).

All timings here are from six cores of a machine that had two or three times as much work as cores. They are hints, and compare only within a table.

## The account

| Stage | Mean | How it is known |
|---|---|---|
| The wait for the host's tick | Half a gap: 2.2 to 2.6 ms on 72 hosts | Measured there |
| In the replica's socket, until the loop reads | An eighth of a gap, and at most 0.5 ms | By the rule |
| Behind the sync under way | Half a sync or more. At most half a millisecond, or an eighth of a slow sync, once they overlap | By the rule, and the table below |
| Its own sync | 0.25 to 0.7 ms on this kind of disk, for 10 to 50 KB | Measured by itself |
| Behind Raft's and the trail's writes | One entry or one piece of 512 KiB, about 1.3 ms at 400 MB/s, for a few writes in a hundred | Reckoned from their sizes |

That comes to 3.5 to 4.5 ms. The other 2 or 3 are in the hosts, their clients and the tunnel, and were not taken apart.

**The first wrong guess was that the witnesses' syncs took 3 to 5.5 ms there.** That figure is `sync_seconds`, of Raft's log, for which no write waits. Here it is two to four times `witness_sync_seconds`,
which that run did not record. `scripts/bench ledger` now prints both, with the time for which a message is held.

## Uneven syncs

[Overlapping](write-speed.md) was for a disk whose every sync is slow: one quick sync turned it off for 4,096. So an uneven disk never had it. And a sync that came too early began only with the next message.
A witness now overlaps any sync that has taken 1 ms, or a quarter of the mean if that is over 1 ms, and sets a timer for that.

`scripts/bench ledger-uneven --stand-ins 12`, one run of 4 s each. Its simulated syncs take 0.3 ms and more, and 2 ms on average.

| | Syncs a second | A message is held for, ms | p50 | p99 | Cores |
|---|---|---|---|---|---|
| Before | 318 | 5.2 | 6.1 | 14.0 | 0.33 |
| After, with the gap of the next section too | 977 | 4.4 | 5.3 | 10.9 | 0.42 |

The simulated disk flatters overlapping, so a small program tried the real one. It wrote 50 KB every 0.5 ms over a file of 32 MB, and changed its policy every 200 ms. Waits are in ms.

| Policy | p50 | p90 | p99 | Processor time for a sync, µs |
|---|---|---|---|---|
| One sync at a time | 0.73 | 1.7 | 5.7 | 85 |
| Up to five | 0.58 | 1.1 | 4.0 | 108 |
| One, with `O_DIRECT` | 0.80 | 2.0 | 5.8 | 76 |
| Five, with `O_DIRECT` | 0.58 | 1.5 | 4.7 | 92 |

So overlapping does no harm here, and going past the page cache gains nothing.

**Not built: letting a later sync stand for the earlier ones,** whose bytes it covers too. In a busier sitting that program's p90 was 6.9 ms with one sync, 3.6 to 4.0 with five in order, and 1.1 with that. But Linux reports a failed flush
only to its own caller, so a witness could vouch for bytes before it had heard that their sync had failed. That needs a change to R10, and taking the quicker two replicas of three already hides much of the same tail.

## The gap and cargo

The guess was that the gap counted decrypting and copying as the cost of a message. It did, and a message now costs its answer and the turn's quickest read. **But that explains little.** Bytes still take the loop's time, so less is left
for messages. By the rule, with an answer of 9 µs and reads of 5 and 10, the gap with cargo goes from 4.0 ms to about 3.1, and that is 0.45 ms of the 3.5 that cargo added. The rest is likely the one disk that three replicas shared,
which `ledger-uneven` does not have. Capping a read at the cost of a write, the first idea, would have changed nothing, since over loopback a write costs more.

## Why the cores do not fall

At 90,000 bare anchors and 17,700 messages a second, a replica's time went 19% to the loop's system calls, 25% to the rest of the loop, 13% to its syncs, and 43% to Raft, the trail and the hosts' heartbeats.
The trail's hash has 7%, and no other function over 5%. With next to no anchors, Raft and the heartbeats still take 0.1 cores.

The rule gives messages half of the loop's spare time, so whatever else the loop saves is half spent again. **The aim of 0.8 cores is thus a choice of gap, and it was not taken.**

| Option | Cores saved, by reckoning | Price |
|---|---|---|
| Messages get a third of the spare time | 0.13 | 0.6 ms on every write under 72 hosts |
| Two reads in a gap, in place of four | Under 0.08 | 0.25 ms |
| The trail keeps each anchor's hash of the one before, and computes none | 0.07 | 32 B more for an anchor, or 10 GB an hour |
| A host asks only two replicas | A third of the messages | A write waits for the slower of two, in place of the middle of three |

A message was not made cheaper. It is one read and one write of a TLS socket, and its 1.7 packets for a write are about the six of a tick and the holders' share.

## Collections

One answer held every wanted row, so up to 32 MiB of cargo, and for 300,000 tenants more than a message may have. The sweep's answer grew with the table too. Both now go in pages.

A cursor at the witness would have had to outlast a restart between two pages, and say whose starts each page counts with. But no tenant's part of a collection depends on another's. So each page is an ordinary collection of fewer tenants,
with its own majority, and the models cover it as they stand. The entry that lets the fences pass still comes after all of them.
