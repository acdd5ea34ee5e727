# A volume's protocol

## The problem

Ten dependent reads and a write took 342 ms, as each paid a round trip to the ledger. A program behind a gate may pay none, if its
filesystem answers from memory and nothing it says leaves before a barrier. That moves state into a client that the host can cut
off, delay and point at a stale owner.

## Where POSIX lives

| Option | Against it |
|---|---|
| The owner runs each call, as in NFS | Every call waits for the owner. And the enclave, which all tenants trust, would hold rename, link counts and permissions |
| The client decides, and the owner runs the same calls again | The logic exists twice, the two can disagree after the program has moved on, and calls cannot be merged |
| **The client decides, and sends rows and byte ranges** | The owner cannot check the tree. But a tenant can spoil only its own volume |

Only the third was built. The enclave's side has no notion of an inode, and stores bytes in the extents that S3 uses. A change is the net
effect of many calls, so a journal file that SQLite makes, writes and deletes between two outputs never leaves the client.

## What the model checks

`checks/model/src/volumes.rs` drives the real client machine and the owner's real rules, with stale owners and with connections that deliver
long after the client has given up. Three rules were added to the design while it was being written. The model has no
counterexample with them, and has one without the first.

- **An open names the session that it replaces.** With a blind open, one program is enough for a counterexample, in 11 steps: it connects, gives
  up, connects again and opens; then the host delivers the first request, which evicts it.
- **Each attempt to open has a fresh id.** With one id for all attempts, a late request could bring a session back
  after another had written, while its old client still lived with its old cache.
- **A fetch may not say "taken over".** It skips the gate, and a stale owner that has never seen our session looks just like a takeover. So it
  says "try again", and the resume that follows waits at the gate.

A fetch on a live connection needs its check too. A connection survives its tenant's reboot, so the owner can lose changes under it. That is the
shortest counterexample for the planted stale fetch.

## A restore

A backup holds the session that was running. If the program has changed nothing since, or the backup is put back after a second program has come
and gone, the old session would match again. The chain has no lasting mark of a restore that a volume could compare. So sessions have a key space
of their own, which a restore does not copy. A volume with no session is how the client knows to say "restored".

## The quota

`ENOSPC` must come from the call, but the change reaches the owner later, and records share the quota.

- Reserving room at the owner needs state that survives a failover, and idle programs would hold room that records cannot use.
- Failing the change would kill a program for another client's write.
- **Chosen:** each reply reports the room left, the client subtracts what is not anchored, and the owner lets volumes overdraw by 192 MiB for
  the whole tenant. A bound for each volume would have been a bound of 1,024 times that.

A large delete frees its space in later transactions. So near the quota the owner collects before it replies, and the client fails a call only
after two barriers in a row: the first reply's figure may predate the collection.

## What the simulator found

Programs run through the usual storms, over a route that holds bytes back and delivers them after the client has resent.

- **A read could starve.** It fetched the ranges between a file's holes one by one, and a small cache evicted the first before the last arrived.
  Rows had the same fault, as a fetch's rows were evicted before the call ran again. 14 seeds of the first 100 never finished reading their volume. A
  miss now fetches to the end of the call, and the row cache evicts before it inserts.
- **A fault of the simulator's own.** A job of many steps kept the disk delay that it began with. A ledger's writer that began on a slow disk was
  never idle again, and so was slow for ever. The first guess was a feedback loop in the ledger's pacing.
- The last check limits a folder's size by its records, and a volume's live files broke it. The limit stays, and each seed now deletes its volumes
  first, so it also checks that a deletion frees everything.

Applying a change twice is nearly harmless here, since changes are overwrites. It shows only when an old copy arrives after a newer change, which is
why the route delays connections and does not merely cut them.
