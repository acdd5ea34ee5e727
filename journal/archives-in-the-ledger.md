# What the ledger keeps of archives

## The problem

No node can reach an archive, or call its archiver. Yet a deletion must know whether one runs (B936), and a recovery whether the archive has been put back (B894). Both first went by what hosts remembered, and every restart, pause or partition of a host was a hole.

## What was chosen

The ledger has a page for each of up to 16 archives. A running archiver raises a number on it every 2 s, in every group, so a deletion needs only its tenant's group. The deletion itself watches that number, and strikes the archiver off only after 10 s without a change. No clock is compared, and nothing lapses while nobody looks. An archiver that the tenant's owner has heard in the last 10 s counts too, since it may only be cut off from the ledger.

Each round also tells the first group how far each shard has come.

It costs each group one small entry every 2 s for each archiver.

## What was rejected

None of these was built.

| Option | Why not |
|---|---|
| A file on each host | An owner that was paused, or cut off from the archiver, would still take it for ended |
| A date on the page | After an outage of the ledger, every archiver would look ended |
| Refuse deletions until an operator says that an archiver has ended | Scripts that delete tenants would stop for good once archiving is turned off |
| Bar every generation before its tombstone | A tenant with readers boots again at once, which voids the deletion's try |
