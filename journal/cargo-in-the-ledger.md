# Cargo in the ledger

## The problem

A riding anchor is published before its commit is on any holder's disk. If the owner then dies, the head names a version that only the ledger has. So every place that keeps or moves an anchor must keep or move its cargo:
a witness's memory and files, collections, take-overs, Raft's entries and snapshots, and fences. The model of riding found a refused tenant for each one that was left out.

## What was chosen

**The word is not stored.** The model's row is an anchor, a word and a set of commits, and its word may be ahead of its anchor. But a durable anchor makes all before it durable, so such a word can be cut down to the row's anchor.
A whole row then has one parcel for each slot after the word, and their number is the word. No stored row can be short of cargo, since there is no way to write one down. `Cargo::merge` combines two, and a test tries every pair over five slots.

**Parcels are opaque, and flat.** A row's cargo is one buffer of parcels after their lengths, in memory, in messages and in files. The ledger need not link the region's format, and a witness copies a parcel without parsing it.

**The pipe keeps the cargo, and not the commit pipeline.** Only the pipe knows of declines and new links. A tick is encoded once for all replicas, so there is no state for each link: the pipe counts changes of its audience, and a rider
has only its own parcel if the rider before it went to the same audience. A witness that declines while a majority vouches is sent nothing more. The next word passes its gap, and holders are quicker than a round trip.

**Words wait.** A word alone is about 55 B. Sent at once, there would be one for each write of a quiet tenant: 4.7 MB/s to each replica under 72 hosts. After 100 to 200 ms most have gone with the next rider. The price is that Raft, which samples each row once a second,
finds cargo in more of them: by estimate 1.3 MB/s. Neither figure was measured.

**A witness keeps what Raft has too.** Dropping logged cargo would save memory, but a row would then be whole only together with a log that may lag, and a file could not be read alone.

## What the design had left open

| Gap | Answer |
|---|---|
| A fenced owner's holders refuse it, so its rider never gets a word, never reaches the leader, and ends as `UNKNOWN` | The pipe asks the leader for the rider's fate. That is a read, and lands nothing |
| Anchors are heard before the files decide that a lap begins, so a lap's first frame has riders with only their own parcels | That frame also gets those tenants' whole rows |
| Each crash leaves cargo with idle tenants, so the hosts' limits bound no snapshot | A witness counts, for each tenant, the larger of its own cargo and Raft's, and declines at 32 MiB |
| A decline costs a write a second round trip | Witnesses say from 24 MiB on that they want bare anchors |

A collection is one message. With all 32 MiB it needs 5 Mbit/s to arrive within its minute.
