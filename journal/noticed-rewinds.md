# A noticed rewind is a forcing

## The problem

Each host worked out a rewind alone, and each path had to remember to ask. The open cases of [B52](bugs/B52-lost-tenant-is-denied.md), [B1201](bugs/B1201-unreadable-files-passed-for-examined.md),
[B1401](bugs/B1401-an-owner-does-not-ask-its-stand-in.md), [B1402](bugs/B1402-a-write-in-doubt-forked-a-tenant.md) and [B1600](bugs/B1600-a-mirrors-unread-log-stopped-a-tenant.md) were all paths that forgot:
the commands, a keeper's stale answer, a tenant with mirrors, a paused owner, a fence on its way, and a second rewind.
Each earlier fix had added a memo or a case. A [forcing](forcing.md) had none of these faults, because there the ledger turns the fence away, and no path can forget.

So a host now gives the ledger the last entry that it has heard of, and a ledger that lacks it forces itself.

## What stops a second forcing

A hostile host has all its old disks. If each could force the group, one host could stop every tenant again and again.

| Option | Verdict |
|---|---|
| The record lists the authors of the lost entries that it was shown | The first design. The model refutes it in 13 steps: the lost part of the log had two leaders, the first host names one, and another host's older disk names the other. No host need have heard them all |
| A group that has been forced passes every milestone | Refuted in 15 steps. A second rewind passes for the first, which was B1201's last case |
| A milestone is covered if it is older than the newest forcing, by the ledger's time | Dropped on paper. Restoring the ledger's machines from snapshots is the very fault, and can set their clocks back |
| **A landmark names the last forcing before its entry** | Built. A forcing ends the epoch that it is made in, and any lost one that was named. An operator's forcing does so too, so the hosts' landmarks add no second record to it |

## Where a landmark is judged

| Option | Verdict |
|---|---|
| In the state machine, as a write | The log's order would be the confirmation. But each link would cost an entry, and two replicas can have forgotten different authors, so they could disagree |
| In a link's opening message | A follower cannot judge, and the host's disk is read after its first links open |
| **To each leader before any batch, and again when the host learns of another** | Built. A leader that has the entry needs no round trip, so an election costs one message from each host |

A leader tells a new landmark only after it has judged the old. Without that the model loses the proof: the host takes the old ledger's entry in its place.

An operator's forcing comes before any witness is at work. This one does not, so it needs a close of every tenant first, as a bar does. A tenant that is created meanwhile would have no close, and steady sign-ups would
turn the record away for ever. So the record names how many chains there were, and leaves later ones alone.

## Witnesses

A paused owner reads through the witnesses alone, so the leader's judgement does not stop it. The model shows that in 7 steps.

| Option | Verdict |
|---|---|
| A host counts no witness until a leader has judged it since the link opened | Then a broken link needs a leader, and plain reads and writes are meant to need none |
| The witness takes the link only once it has the entry, or the forcing | Built first. It cost a round trip, and a starting witness had no link, so a story no longer caught its planted bug |
| **The link opens at once, and gets no testimony until then** | Built. To pass needs no confirmation, since an applied entry is committed. A start that has passed the process before does so at once |

It costs one message when a link opens, and a flag's test for each question.

## Names

The first plan moved only the roll call into the ledger. But "every host has answered" is of no use to a host that has not heard the answers, so the ledger keeps those too.
That made the hosts' gossip of lost tenants, its saved copy and its passing on needless. A keeper that is cut off from the ledger cannot answer at all, and an inventory names the forcing that was read before its check.

A sign-up, and a login under an unknown name, cost one more read of the ledger.

I guessed that a command could trust the ledger at once. B52's test showed otherwise: the command was answered in the 14 ms between the election and the forcing. It now waits until the leader has heard the hosts.

## One judge, and what stayed

`chain/src/judge.rs` rules for a boot, a name and a reinstatement, and the model calls it. It is small, since most of the work is in gathering the evidence.

The aim was one report in place of eight services. That was reached only in part.

| Service | At level 9 |
|---|---|
| `missing-tenants`, and the names in `lost-heads` | The ledger's inventories. `roll-call` only wakes a host |
| `memo`, `lineages` | One `recollection` |
| `commits-beyond`, `stamps-beyond` | Kept. One ends the owner's attachment and replays the log, and the other must do neither, since every first boot asks it |
| `voids`, `lost-heads` | Kept. They tell, and do not ask |
| `sightings` | Kept, for the seconds in which a running keeper has yet to link |

One service with a variant for each would have hidden that and removed nothing. The settled and answered memos, the roll call, the stand-in's check, the look at an owner's own stamps and the repair of a chain are in `level8` modules, and go with that level.

## The cost

- After a noticed rewind, one dead host stops the group's tenants until it is revoked or `reinstate --without` is run. It stops sign-ups until it is revoked, and no longer for only a day.
- A busy tenant no longer repairs its own chain, and needs `reinstate --yes`.
- I had not foreseen the third, which two stories showed. A tenant that has lost nothing passes its check, and so has a fence on the old ledger. If the newest disks are then put back, that fence is lost, and the tenant needs `reinstate --yes`.
  Booting only on demand would spare idle tenants, and make their next failover wait for the dead owner. Nothing is lost either way, so they boot at once.

## The limit

If no host that runs has heard a lost entry, the old ledger is believed. I tried three ways round that.

| Try | Why it fails |
|---|---|
| Every cold start of a group is a forcing | One dead host then stops the group after any power cut |
| Hosts save their landmark at every entry | It narrows the case of an idle host that crashes. But the host that stopped before the copy was made has nothing newer to save, and that is the case in all three tests |
| Wait for a silent host only if it has been heard since the tenant's last fence | The record of that is in the lost entries |

Take two runs that are alike until the copy is made and the other hosts have stopped. In one, the power fails. In the other, the silent host gets a fence, and the copy is put back. Every disk that can be read is the same in both, and the first must be served.

## The model

`checks/model/src/noticing.rs` calls the leader's judgement, the roll call and the judge. Its six budgets have 1,002,072 states in all, and it catches ten flaws. It has no commits, revocations or closes: the model of a forcing and the ledger's tests cover those.
