# Suspension, and several credentials for a tenant

## The problem

A tenant had one secret. A rotation closed every connection and killed every program, so it was an outage, and a reporting job had to be given the right to `FLUSHALL`.
A tenant that did not pay could only be deleted, or have its secret replaced.

## The decision

The grants are part of the fence. Every answer already waits until the ledger has confirmed its generation (R8), so a change holds on every host once its fence is in.
It needs no message to the other hosts, no timer and no new rule. Relays keep no verdicts: they log in at the owner again whenever their session ends.

The options below were weighed by reasoning. Only the winners were built.

| Question | Option | Outcome |
|---|---|---|
| Where do grants live? | In the region | No: a refused tenant, or one whose owner is cut off, could not be suspended. An outside fence needs no copy |
| | In the fence | Chosen. A record is at most 16 KiB and a reinstatement names 128 ancestors, which sets the limit of 32 credentials |
| How does a client name its credential? | `tenant/label` as the user name | No: the interface says that the name and secret are used as a tenant's own, and a rotation would change two settings |
| | The owner tries each secret | Chosen. The tenant's own comes first. An S3 request with a wrong signature costs up to 33 checks |
| What does a change close? | Every session, as a rotation did | No: clients would log in again unseen, but subscribers would miss messages in between with no close to tell them |
| | Only the sessions whose pass has ended | Chosen |
| Is a suspended tenant booted? | No | It would have no failover, scrub, archive or backup, and could not tell a stranger from a customer |
| | Yes, with no pass for clients | Chosen. It costs what an idle tenant costs |
| A read-only run on a volume? | Refuse it | No: backups and inspection are what such a credential is for |
| | Follow the writer | No: the run and the kernel cache on the ground that nobody else writes, so it would show torn trees |
| | Pin a snapshot | The region has no readable snapshots. `tenant clone` makes one |
| | Bind it to one state, and end it with 75 at the first change | Chosen. The state poses as a session that has made no change, so no message is new |
| A read-only run with `--link`? | Allow it | No: Keelbox cannot tell a query from an `UPDATE` on its way to PostgreSQL |

## The write path

A session still compares one pointer with its generation's, and looks through the passes only if the grants have changed since its login.
A transaction tests one more flag, which it carries, and so does a Redis command. Anchors are unchanged. This was not timed.

## What the first design missed

- **Work that borrowed a client's session.** The sweeper of expired keys, the lookout for a fence, the collector of volumes' garbage and the mark that ends early answers each used the session of whichever client came first.
  With one secret that was harmless. With several, one revocation would have stopped them for everybody. They now have a pass of their own.
- **A refusal needs a pass too.** A wrong secret is judged by one fence and confirmed a moment later. If the next fence could confirm it, a credential that had just been added would get `WRONGPASS`. So the stranger's pass ends with any change.
- **Reads write.** A Redis read deletes an expired key, and `EVAL_RO` stores its script. So the Redis front end judges commands, where every other client has its transactions judged, and read-only clients' scripts stay in memory.
- **A second `AUTH` only checked its secret.** The connection would have kept its first login's rights, and ended with that credential. It now changes its session in place.
- **`reinstate --keep` chooses a whole head,** which would have revived whatever the other branch had revoked. Keeping only what all heads have would drop a credential that the kept branch had just added.
  So each grant records its generation, and the point of the fork tells the two cases apart. A resumption, a new credential and a rotation of the tenant's own secret are not merged: they go with their head.
- **A read-only run must not learn the holder's session,** since attaching under that id evicts the real run. It is given a digest.

## The story's own faults

`checks/sim/tests/stories/grants.rs` failed on seeds 4 and 48 at first. It kept the ledger's old head, whose version had been cleaned away, and waited for a tenant that was rightly refused. It now goes over to the lost head, as the runbook says.
Seed 21 then resumed such a tenant before it went over, which gave the resumption up. It now checks every secret before that last command too.

## What it does not stop

An owner that is cut off cannot hear of the change. It answers no request, but keeps idle connections open, answers `PING`, and finishes a download that it had begun. Only a lease could end those, and R1 allows none.
