# A relayed write runs once

## The problem

A dead owner cost its tenants under a second, but every relayed write that was under way got `UNKNOWN`. Celery's and RQ's workers took that for fatal, and a pop in doubt lost its job ([B913](bugs/B913-job-workers-end-at-a-failover.md)).
The relay still had the request, and the next owner had the data. Nothing joined the two.

The aims were no error, a pause of 250 ms, at most 5% more cost for a write, and no lookup in the tree. [The manual](../docs/internals/conversation.md#sessions) has the design that came of it.

## Where the numbers are kept

These were weighed by reasoning. Only the last was built.

| Option | Why not, or why |
|---|---|
| A key for each session, as S3's calls have | An entry of about 45 bytes for each write, which checkpoints must look up and fold, and a sweep must delete. A cold tenant reads its tree to check one |
| In the anchor | The ledger would hold replies, and anchors have a small limit |
| Beside the commit's entries, and whole in each checkpoint | A boot reads those commits anyway. No scan, count, quota or clone can see it. A plain write takes 5 bytes |

## What an absent session proves

This was the hard part. A session that the docket lacks has either never written, or been forgotten.

| Option | Why not, or why |
|---|---|
| The relay says when a session may go | A relay that dies never says so. An idle session needs a timer and a frame |
| The relay names a version from before it sent the request | An idle connection's version grows old, and so it could prove nothing just when it wakes |
| The owner forgets by its own clock | The host sets that |
| The relay dates each request, and the docket keeps the latest date that it has forgotten | The date is only a label, so any clock is safe. This is the idea of Liskov, Shrira and Wroclawski's at-most-once messages |

The relay takes its dates from the owner's word and its own clock, and is corrected if it strays by 2 s. Its own link to the ledger was the first idea, but `keelbox run` has none.

A restore or a reinstatement could have raised the forgotten date. That would trust the ledger's time across the very events that can set it back. So each begins another history, and a tunnel writes only in the one that it logged in to.

## What the model found

It has one pipeline of a write, a read and a write, with the product's docket in its stored form. CI searches 369,000 states, and catches 13 planted flaws.

- **A tunnel could outlive another owner.** A process that boots its tenant again, before it has heard that another had it, keeps its tunnels. I first let such a tunnel write if its date had not been forgotten.
  The model had the owner in between forget the session, answer `UNKNOWN`, and die before it anchored that. The old tunnel's write then began after its answer. Deadlines hide this on a sane clock.
  Now no tunnel writes unless its process has had every generation since its login. That also took a case out of the docket.
- **A read's stored reply holds only within its generation.** The model lacked that check for a tunnel that had been given up, and at once stored a reply that had seen a lost write. It is a planted flaw now.
- **Some doubt is left.** If a tunnel writes in a new generation, and is lost before the answers of the old one have arrived, those requests are behind a write and have no stored reply. They fail, truly. That takes a reboot and a broken tunnel within one answer's flight.

## What the simulator found

A relayed `PUBLISH` delivers without writing, so a resend would deliver twice. It now gets a commit, which is its one new cost. Leaving it `UNKNOWN` was the other way, but any script may publish, so no script could have been sent again.

I missed what follows from that. An owner closed its subscribers only if a transaction that had also written was left in doubt. Now a bare message could be in doubt, be dropped by the old owner, and be acknowledged by the next.
The old test of subscribers failed on its second seed: "500 was missed". Every marked message now puts its subscribers at stake.

## What the load found

A read's reply must be stored if a write follows it, since it cannot be read again. I stored such replies whole, up to 16 KiB, and took that case for rare. It is not: most requests go to a few busy connections, and each waits a round trip.

| `keelbox bench --relay --reads 0.5`, 3,600 writes a second | Commit bytes for each write, by run | Hosts' processor time for each write, in µs |
|---|---|---|
| No sessions | 860, 844, 862 | 726, 682, 594 |
| Reads' replies stored whole | 1,343, 1,381, 1,348 | 846, 554, 656 |
| A digest for each of over 32 bytes | 851, 873 | 491, 648 |

So whole replies cost 57%. With digests, the run that made as many commits as those without sessions cost 1.4%. These are development builds on an overloaded machine, and the last row's is of a later commit.
The bytes can be trusted. The processor times show nothing but noise, so the aim of 5% is met in bytes, and not checked in time.

With a digest, the next owner worked the read out again, and answered only if it got the very bytes that the old owner had. So no client saw a later write, and only a long read of a key that had since changed got `FENCED`.
The model that tested this took the digests out again, and [the patch](sessions-digests.patch) has them. It found no way for a client to tell: the answer passed the gate, and a collision of 120 bits takes 2^60 hashes.
But the rule that was asked for is that such a read never runs again, and the model did not cover the exception. Now a read's reply of over 32 bytes is not stored, and that read gets `FENCED` if a write behind it has run, as in 0.8.0.
That costs a client that shares one connection among many callers a few failed reads at each failover. It stores no more than the last row did.

A client that waits for each reply adds 27 bytes to its first commit and 5 to each later one, with its reply unless that is `OK`. A commit that has any marks takes 3 more. An envelope takes 2 bytes on the trunk, and about 12 once a second.

## The pause

In the simulator, with eight clients and no errors, the longest wait for a pipeline was:

| The owner | Milliseconds, on two seeds |
|---|---|
| Has its connections reset | 269, 230 |
| Is killed | 318, 176 |
| Hangs | 657, 453 |
| Loses power | 688, 552 |

On real processes, with the ledger 30 ms away, one run of each gave 268 ms for a kill and 626 ms for a hang.
So the aim of 250 ms is mostly missed. A silent owner is given 400 ms before anybody takes over, and I did not change that.

## What is not built

**S3.** An SDK's call already runs once by its id, and the SDK retries a 503 by itself. A relay's own resend would help only tools that send no id. It needs a copy of each short body, a history on each link before its first write, and a mark in `once::run`.

**No guess about pauses was deleted.** The design review expected about 1,500 lines to go. But each of those tests answers "has the client given this write up, and written again elsewhere?", and a client's new connection is a new session.
The docket answers only "has it run?". The relay's presence and the dates at the first socket still carry [B4](bugs/B4-woken-host-runs-an-abandoned-write.md).
The old rule for doubt stays too, as what happens when nothing can be proved, so level 8 needs no code of its own.

**An outage of over four seconds still gives errors,** since a client that heard nothing would send its write again as a new request.
