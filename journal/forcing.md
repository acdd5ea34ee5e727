# Forcing a ledger, and keeping the commits that have no anchor

## The problem

A group that had lost most of its disks waited (R38), and the only way on was to copy a surviving folder by hand. The hosts then noticed what they remembered, and a host's disk remembers a head up to 2 s late. So a power cut that took two ledger disks
lost the last seconds of acknowledged writes, and nothing said which. Yet each of those writes was on two holders, since a reply waits for the holders even when its anchor rides.

In one trial with 399 tenants at 1,200 writes a second, every process was killed and two of three ledger disks were emptied. Of 343 tenants that needed `reinstate`, 172 had commits past every head that a host remembered.

## Where the check lives

| Option | Outcome |
|---|---|
| Each boot reads whether its group has been forced since the head's fence | Every boot pays. It also misses the fences that open nothing, such as a new secret, and those cut the commits off just as well |
| Heads carry a flag | Heads pass between hosts and lie in files, so a stale one would say "checked" |
| **The ledger turns the fence away** | Chosen. An ordinary boot pays nothing, and no path that makes a fence can forget the check |

The verdict names the forcing by a hash of the starts that were ordered. A count could be lost with the disks, and used again.

The record must come before any answer. The first design had only a start that obeyed write it, as leader. But a member that never got the order can lead, and a lost disk could be made good before the record was committed, so that the next restart saw nothing wrong.
So the debt travels in every message, a round counts as forced only if it began after the order, and a disk stays lost until the record is applied.

The record bars every generation. That drops the rows that the surviving witness had and Raft had not, so a few more tenants need `reinstate`. In return, an owner whose successor's fence was lost can no longer have its reads confirmed.

Checking at the next boot alone was a trap. That boot may be a failover weeks later, which would wait for the dead owner to answer. So owners boot their idle tenants at once.

## The amended rules

R14 gains the check, and R34 the default for commits past a head. `checks/model/src/forcing.rs` has one tenant on three holders, riding anchors, fenced owners that keep writing, hosts that remember any part of what was published, a ledger that goes back or is lost whole, and a lost holder's disk.

| Search | Result |
|---|---|
| 3 commits, 1 fence, 1 loss, 1 wiped holder | No counterexample in 65,278 states |
| 3 commits, 2 fences, 2 losses, 1 wiped holder | None in 2,435,374 |
| 4 commits, 2 fences, 1 loss, 1 wiped holder | None in 5,742,557 |
| 3 commits, 1 fence, 1 loss that owners outlast, 1 wiped or hidden disk | None in 440,274 |
| 2 commits, 2 fences, 2 losses, of which owners outlast one | None in 692,545 |

The first three searches are from before owners could outlast a loss. The second was begun again with that, and stopped unfinished.

| Shortcut | What the model found |
|---|---|
| No check | A boot lacks an acknowledged write |
| Two holders of three are enough | The same, once one of them has lost its disk |
| Only boots are checked | An administrator's fence cuts the write off |
| Only the head's own generation counts | The write was in a generation whose fence was lost |
| `reinstate` keeps only heads | The write had no remembered anchor |
| The longest tail wins | It is a fenced owner's |
| A head is kept though nobody has its version | Its last commits were cargo, and an administrator fenced while the holders were down |
| A holder that has answered goes on counting | An owner that has outlasted the loss acknowledges a write after the check |
| A new attachment needs no confirmation | The same, one step later |
| Two hosts hide clones | The same. No rule can cover this, and the manual says so |

The model found one hole in the code as first written. A holder ignored commits with numbers up to the head's. But a generation that wrote nothing can be forgotten, and its number used again from an earlier version. A second loss then hid that generation's writes.
Now every commit of the head's generation counts, unless the head's own version is of that generation.

A search with four commits found a fault in the model's operator, who gave up an anchor of a trusted ledger while its write was still on its way to the holders. The command offers no such version, and the model's operator now takes none.

Dropping the demand that a tail be unbroken had no counterexample in 1.3 million states. It takes an unnoticed rewind, which this model lacks. The demand stays, and it has a price: see below.

## An owner that outlasts the loss

A host can keep a rider's publication from the old ledger, and hold the commit back until the holders have answered the check ([B593](bugs/B593-a-paused-owner-outlasted-the-ledger.md)).

| Option | Verdict |
|---|---|
| A forced group vouches for no earlier generation | It already does not. But that owner asks it nothing |
| Ask the ledger after each commit is durable | That is the round trip which riding saves |
| A mirror promises to count no more for that generation | A restart forgets a promise in memory. One on disk needs a format, a sync for each tenant, and a way back if the right disks return |
| Every attachment waits for a confirmation | Each failover's first write pays a round trip |
| **A mirror ends the attachment, and the owner doubts a new one** | Chosen. A restart ends it too, so nothing is stored, and no message changes |

An attachment that began before the mirror's answer has ended with it, and the look saw all that it had synced. One that began later is younger than the forcing, so a rider that is younger still can only go to the forced ledger. That leaves the riders which are older than the attachment.
The owner counts it for those only after a confirmation. That costs a round trip to the leader only if a mirror attaches while a rider is not yet durable, and the other holders cannot make it so.

The model's first counterexample was to a draft in which a mirror ended only attachments up to the generation that it was asked about. The owner's generation can be a later one, whose fence was lost.

**Two holders that hide a write cannot be beaten.** Let an owner and a mirror run as clones on copies of their disks, while the third holder is cut off. They acknowledge a write, as they must if one holder may be down. The ledger then loses it, and the hosts put the clones away.
Every disk and process that is left is as it would be had the write never been sent. More questions before the reply change nothing, since the old ledger answers them. So the bound is one holder of three, whether it is lost or hostile.

## The head that nobody has

Going back to the newest version that is left gives up only writes that were never acknowledged, provided that no holder has lost a disk. Nothing can prove that, and a missing version is also what lost disks look like. So it is offered, and is never the default.

## The fence

Signing anchors for the kept commits was rejected: a generation never signs two for one slot, and nobody knows which slots were used. Stretching the ancestors' last slot would have made the published proof of descent false.
So a reinstatement names the version itself, in format 5, and `audit` judges later receipts by their versions' numbers.

## What the simulator showed

`checks/sim/tests/disasters.rs` loses the ledger under load, once or twice for each seed. Seeds 0 to 399 all pass. Of the 1,551 reinstatements in seeds 24 to 399:

| What was kept | Count | Default |
|---|---|---|
| An unbroken line past the head | 1,327 | Yes |
| Only a head | 123 | Yes |
| A line with a gap | 61 | No |
| A generation whose fence nobody remembered | 40 | No |

So one in 15 needed the operator. Half of those seeds have tiny segments, so cleaning soon leaves a gap, and a busy tenant's will too. Choosing the last commit of the newest generation lost nothing in any of them, but there is no flag that does so for many tenants at once.

## With real processes

The trial above, followed by `ledger force --yes` and `reinstate --yes`, served all 399 tenants with no wrong answer in about 53,000, in each of eight runs. On a busy machine, as a hint, the first command took under a second and the second about 4 s.

In two of the first four runs, `reinstate` exited with 3 and called some tenants undecided. Those had passed their check and taken new writes between its reading of their heads and its asking the holders. It now reads such a head again. Four runs since have exited with 0.
No test forces that race.

The hostile host's checker first objected that slots had gone back with no reinstatement. There had been one, and a second loss of the whole ledger had taken it. The fault now judges the receipts so far before each loss.
