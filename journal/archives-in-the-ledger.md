# What the ledger keeps of archives

## The problem

No node can reach an archive, or call its archiver. Yet a deletion must know which archives to wait for (B936), and a recovery whether an archive has been put back (B894). Both first went by what hosts remembered, and every restart, pause or partition of a host was a hole.

## The first design: a book of running archivers

At level 8 the ledger has a page for each of up to 16 archives, by the digest of its URL and salt. A running archiver raises a number on it every 2 s. A deletion watches that number, and strikes the archiver off after 10 s without a change. Each round also tells the first group how far each shard has come.

Five bugs were left, with three causes.

| Cause | Bugs |
|---|---|
| The id depended on the URL | A copy elsewhere passed for current (B1830). Two copies at one URL were one archive (B1468) |
| A mended archive lowered its numbers | A second put-back was missed (B1648) |
| An archive counted only while its archiver called | A deletion lost the last writes (B936). `status` hid a silent archive (B1642) |

That design's page had rejected "refuse deletions until an operator says that an archiver has ended", since scripts would stop once archiving is turned off. That was the wrong guess. A script that stops names its cause and loses nothing, and no timer can tell an archiver that has ended from one that runs each night.

## What was chosen: a register

From level 9, every group keeps each archive's id, with a counter for each shard. Only `archive retire` ends an id. `ArchiveRegister::judge` is the whole judgement, and has no I/O.

| Part | What it closes by itself |
|---|---|
| The id is random, and lies in the archive | B1830 |
| A counter only rises, and an archive below it takes a new id before it writes | B1648's own case, and B1468 |
| An id stays until it is retired | B936 and B1642 |
| A recovery compares a deleted tenant's point with its tombstone | A deletion with `--skip-archive`, or during a put-back. It replaces the spans of time in which a shard was put back |
| The root also keeps the archive's first id, its *family* | A crash between taking an id and registering it would leave a stranger, which is trusted. So would a copy from before there were ids: those all have the family zero |
| A new id makes its whole family owe a round | Put Monday's copy back, archive for a week, and then put back the old id's last state. It has reached its own counters, and would pass |
| A counter has eight bytes of the manifest's digest | Two copies that timers archive in the same second would keep equal numbers for ever |
| The new id is first stored with `If-None-Match`, as `successors/OLD` | The root can only be overwritten, so archivers that share an archive would each register an id of their own |
| Every group has the register, and readers merge them | An archiver must not write before it is judged, and must not stop while one group is down |

The last five were not in the first plan. Each came from walking through a crash or a race, before any of it ran.

## How it was checked

A test takes every history of six steps over two copies of an archive: rounds that end at any of four stages, rounds that miss a tenant, copying either way, and retirement. That is 531,441 histories for each of two kinds of archive. It calls the register's own code, but stands in for the archiver. It fails within 0.01 s if the digest is ignored, or if a new id makes only itself owe a round.

It refuted my first claim, that no current copy lacks a reported point. One copy commits twice, and its archiver crashes each time before it tells the ledger. Another then goes on by one, and reports. The first is still ahead by its number. Manifests now have an ancestry, which closes that ([B1950](bugs/B1950-unreported-commits-made-an-old-copy-current.md)). The test has since gained a step for `archive forget`, and exempts nothing.

## What it costs

Each round reads and writes once in each group, with about 35 bytes for each shard. The note every 2 s is gone. While a group is down, a round and a deletion each take 3 s more.

Whoever ends archiving, or puts an archive back, must retire an id. So must one whose archiver started before its filesystem was mounted, and made a new archive there.

## What is left

- A new fleet cannot judge a lost fleet's archive, and says so. Nor can a ledger that has lost its disks, until the next round.
- `archive forget` without `--config` can lift a put-back shard past its counter, if no archiver has written that shard at level 9.
- The hosts still remember which archivers call, for their gauge of the lag, and for a ledger that has lost its register ([B1952](bugs/B1952-a-forced-ledger-forgot-the-archive.md)).

## What was rejected

None of these was built.

| Option | Why not |
|---|---|
| Keep the id after a put-back, and number the next manifest above the counter | It needs no operator. But two live copies would take turns at being put back, and a deletion would wait for only one |
| Retire the old id by itself | Nothing tells a put-back from a second copy that is still in use |
| Let a deletion go by the last `archive run --once` | Only the hosts' memory knows what that stored, and the archive may have been put back since. `--archive URL` is one command, and holds the writes too |
| Keep the id in an object of its own | A put-back archive passed for current if that object was lost (B1468) |
| A file on each host | An owner that was paused, or cut off from the archiver, would still take it for ended |
| Bar every generation before its tombstone | A tenant with readers boots again at once, which voids the deletion's try |
