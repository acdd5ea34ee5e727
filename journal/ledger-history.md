# Locked history: sorted volumes that every replica cuts alike

## The problem

At peak the fleet makes 360,000 anchors a second of about 200 bytes, locked for an hour: about 260 GB. Four things
want that history. Expiry drops the oldest. An audit reads one chain of 40,000. An old resend asks for one slot. An
empty replica needs all of it, but has to vote long before it can copy that much.

## Options

Only the last was built. The others were ruled out by the arithmetic shown.

| Option | Why not, or why |
|---|---|
| Keep the Raft log for an hour | Nothing is written twice. But an audit reads all 260 GB, and fences, which are locked for a year, pin every file that they are in |
| Arrival order, each record pointing back to its predecessor | An audit is one dependent random read per record: 32,000 for an average tenant, millions for a hot one. The pointers are local, so a refilled replica has to rebuild them |
| An LSM library | Compaction rewrites records that will expire within the hour anyway, and it cannot run on the simulator's disk |
| **Gather 32 MiB in memory, write it sorted by tenant and slot, never touch it again** | Expiry is an unlink. An audit reads one small index and about one block from each volume |

The log is already the write-ahead log of the open volume, so each anchor is written twice, and never a third time.

## The cut is part of the replicated state

If each replica cut its own volumes, refilling would have to work out which records are missing, and a gap would look
like expiry. Instead the leader's entry carries the volume size and the elapsed time, so all replicas cut after the
same entry and write the same bytes. The snapshot lists the volumes by number. "Missing" is then a set difference,
refilling is a file copy, and scrubbing and replacing a disk are one mechanism. A test compares the files of three
replicas byte for byte.

The catalogue holds no digest of a volume. Computing it would put a sort and a hash of 32 MiB into the applying of one
entry. Replicas are trusted, so checksums keyed by file name and offset are enough.

Fences have volumes of their own, or one fence would keep 32 MiB of anchors for a year.

## The ledger's time

The first idea was the leader's wall clock, made monotonic. One forward jump would end every lock. Summing capped steps
of a monotonic clock can only run slow, which only lengthens a lock. The price is that downtime does not count, and
that an idle group writes two empty entries a second.

## A verdict that can be "unknown"

The plan had three verdicts: published, rejected, full. It assumed that an old anchor of the right generation in a taken
slot must be the holder, since a generation has one writer. That answers `Published` without comparing any bytes, so a
writer's bug would be acknowledged instead of caught. The ledger compares hashes, and says `Unknown` when the holder is
gone. That is rare, because a resent run ends at a record that the head names, and each record vouches for the one before.
