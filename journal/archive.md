# The archive

## The problem

Backups were tried as an operator would, and failed in both cases that they are bought for. After `tenant delete`, or the loss of every disk, a restore said "there is no tenant named": it needs the old chain.
Each backup was also a full copy, which is 120 TB a night for the target fleet, and a restore rewinds all that a tenant has.

## What was chosen

Only the winner of each row was built. The others lost by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What is stored | The segments' new bytes. They only grow, and each byte has one legal value, so an increment is a list of lengths | A log of changes needs a second format and a replay. Chunking by content, as restic does, finds nothing in ciphertext that the lengths do not say |
| Who copies | An archiver with no key, which pulls | If hosts pushed, each enclave would link an S3 client and hold the bucket's keys |
| Objects | Tenants hash to shards, and a shard's round is one pack and one manifest | An object for each tenant and minute is up to 58 million requests a day |
| Two archivers at once | A shard changes only by creating its next manifest, with `If-None-Match` | A lease needs a clock, and a paused archiver outlives it |
| Keeping a version while it is copied | A host holds a segment only for one reply of 4 MiB, and the archiver chases the newest version | A stored pin lets a dead archiver fill a host's disk. The price is that a tenant which writes faster than it is copied gets no point |
| A point's time | Two times that the owner signs: it has all that was acknowledged before the first, and nothing sent after the second | One time cannot promise both, and the archiver's own would let an old point pass for a new one |
| Going back | A new tenant, whose creation already names the whole version | A rewind in place would be a new exception to the first promise |

Two first guesses were wrong. Retention began as a flag of each archiver, so one that was started without its flags would have pruned a year down to 30 days. It now lies in the archive's root.
And nothing kept a second fleet from writing into an archive, so the root names its authority.

## Bytes

`scripts/bench archive-bytes` holds the peak on three hosts for 12 s, with a point every 5 s. It stored 43,445,957 bytes while the segments grew by 47,792,614, which is **0.91**. Points and pages
add to the segments' bytes, but the archiver never sees a segment that is made and cleaned between two rounds.

## The speed of a recovery

A recovery unpacks the chunks, copies the version into fresh segments, sends those to a mirror, and has the mirror read them back. These are single runs with a tenant of 1.1 GiB, whose values average 736 bytes.
All processes shared three cores and the disk of a busy machine, so only large differences mean anything. The phases were read from the folders' sizes, to 0.7 s.

| Seconds | Unpack | Copy | Send | All |
|---|---|---|---|---|
| At first: each record is read through the tree, and put into an empty region | 2.9 | 14.3 | 5.4 | 24.1 |
| **Each frame is sealed again at its own offset,** on eight threads | 1.9 | 1.3 | 4.7 | 9.4 |
| Sent unpaced, one piece each of eight segments; two runs | 2.5 | 1.3 to 1.8 | 5.4 to 8.9 | 11.1 to 15.5 |
| **Sent unpaced, eight pieces each of two segments** | 2.0 | 1.1 | 3.7 | 8.6 |

The first copy had no hot spot to remove: it decrypted, hashed, sorted and folded each record on one thread, and took twice the processor time in all. But a pointer is a segment's number, an offset and a digest of
plain text, and none of those depends on a key. So the tree survives a change of keys as it is. Only commits name segment ids and hashes of ciphertext, and one fold takes those out of use.

That gives up two things. The copy is no longer compacted, though it is no larger than cleaning allowed its source to be. And a value is now checked by its MAC, as a boot and a mirror check it, and by its digest only when it is read.

Sending ran at exactly the pace of refills, 260 MB/s, so the pace looked like the cause. Without it sending was no faster: the mirror syncs its folder for each piece, and eight pieces in eight files
are eight syncs in a row. Pieces of one file share a sync.

With one copy and 2.2 GiB, one run of `scripts/bench recover` on those three cores took 12.3 s, and restic 10.1. The phases still run one after another. Sealing chunks as they arrive would save the unpacking and half of the disk space, and sending each segment as it is finished would hide most of the sending.
Copying the ciphertext unchanged would be faster still, but the new tenant would then keep the old one's key.

## On a quiet machine

Three runs of `94c4c2d1`, on 32 cores and one disk.

| Case | Wanted; the goal | Runs |
|---|---|---|
| Added to the peak's p99, ms | 1 | -0.72, -0.02, -0.30, on p99s of 35.8 to 37.4 |
| The longest lag with a point each minute, s | 120 | 62.3, 62.2, 62.2 |
| The same every 5 s | the goal is 10 | 7.2, 7.0, 11.2 |
| Recovering 4 GB with one copy, s | as fast as restic; twice | 11.8, 13.8, 12.0, where restic took 21.6, 17.0 and 7.0 |
| Recovering 4,000 small tenants, s | 120; 20 | 9.2, 9.1, 10.7 |

A round for 18 hosts takes about 2 s, so the lag is nearly all the interval. The recovery beat restic twice and lost once. restic's own times differ threefold, probably with the disk, so this shows only that the
two are close. The goal of twice its speed is missed, and the unpacking is the next thing to remove.
