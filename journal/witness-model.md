# The model of witnesses

## The problem

With witnesses, an anchor is published before Raft has it. So a fence, a bar or a head read can now miss an acknowledged
write in ways that no earlier model covers. A first search had one anchor, one fence and marks in place of closes, and none of the
product's code. The code then departed from that design in three ways. This model drives the code, and judges those three.

It found no fault in the code. It did show that four orders in the replica's shell are needed, and that the replicated state guards
none of them. They are listed under [the counterexamples](#the-counterexamples).

## What is modelled

`checks/model/src/witnesses` has one tenant in a group of three or five. `Witness`, `State`, `Command`, `Recovery` and `is_majority` are the
product's own, with real signed records.

- **Raft** is one committed log. Each witness's [table](witness-loop.md) has taken a prefix of its changes, which may end inside an entry, and a restart takes that back
  to the tenant's creation. How far that replica's Raft has got shows nowhere else, so this covers any lag between the two.
- **The leader keeps no order.** A close, a reopening, an anchor, a bar or a fence may be committed at any moment. So may a majority's anchors once
  they are gathered, any number of times, and long after their close has been replaced. That includes every change of leader, a deposed leader
  that still collects, an entry that is dropped or taken twice, and a fence that fails. Only the real state stands between such a leader and a lost write.
- **Hosts keep no order either.** Any anchor reaches any replica at any moment, any number of times. Answers of any age count together if the real
  rule lets them, and an anchor is acknowledged at the first such moment.
- **A start** takes its two rounds one peer at a time, takes over each peer's anchors, and applies the log. It may follow a power cut that loses unsynced anchors,
  or have an old or empty disk, or run beside the process that it replaces. A replaced process is never told so, and answers for ever. At most a minority of the members
  are lost at once. A member is lost from such a start, other than a power cut, until its take-over ends.
- **A full disk** is a leader that turns anchors away while the witnesses still take them.

These always hold:

1. An acknowledged anchor is in the chain before a fence or a bar ends its generation.
2. A confirmation that is asked after a fence has been committed fails.
3. A head read covers every anchor that was acknowledged before it began.
4. Once an anchor is rejected as late, neither it nor any after it is acknowledged or in the chain.
5. The chain can take all that a majority returns. Otherwise a close could never be completed.

Each search must also reach the cases that make it worth running, such as a close that finds an acknowledged anchor which Raft lacks, a generation that
ends without an anchor which one witness vouched for, and twins that are both witnesses. There are thirteen, in `properties.rs`.

## What is left out

- The replica's async shell. `steps.rs` stands for `collector.rs` and `witnessing.rs`, so five of the eight planted bugs are written there a second time.
  The simulator has to catch them in the product.
- Raft's own safety, and that a ReadIndex is right. The model of replica recovery has those. A probe and its answer are one step here.
- Progress, apart from the fifth property.
- A second tenant. To one tenant, a close of another is a reopening.
- Snapshots, the log's files, the paging of a take-over, the limit on unapplied anchors, revocation and the ledger's time.
- A second owner's confirmation, and anchors that conflict within one generation. An enclave makes none: it ends its generation at any rejection.
- In a group of five, two lost disks at once, and a write with both a fence and a restart. Those searches, and two anchors with two closes in a group of three, did not
  end within 270 s on one thread of a busy machine. Groups of five with power cuts or twins were not searched to the end either.

## The three differences

**A witness takes the close from the leader's request, in memory only.** The design had it wait until it applied the close. The mark in memory closes it at once,
so it vouches for nothing after it has given its anchors. A restart loses the mark. But the leader asks only after the close is committed, and a start applies all that is
committed before it answers. If the start read its index before that commit, then every peer already named it, and the earlier start's answer counts with none of theirs.
Each part is needed: `StaysOpenUntilApplied`, `AsksBeforeCloseCommits`, `StartForgetsCloses` and `WitnessesNameNoStarts` each remove one.

**It returns only the anchors that follow its applied head with no gap.** It vouches only for such anchors, and it drops one only by applying it, so no gap ever opens below an
anchor that it vouched for. A start may inherit an anchor whose predecessor its peer has applied and forgotten. It reads the index after the take-over, so it applies that
predecessor too; `ReadIndexBeforeTakeOver` shows the other order failing. The rule is not merely allowed, it is needed. When `collect` was changed to return anchors behind a gap,
the tests failed, since no close can be completed with an anchor that the chain cannot take.

**The anchors and the fence need not share an entry.** One entry was meant to stop Raft from dropping the anchors and taking the fence. The state now refuses a fence or a bar
until anchors gathered under the close in force have been appended. The model's leader commits entries in every order, and nothing is lost. `FenceNeedsNoClose` and
`AnyCloseCounts` each remove half of that check. A head read has no such guard, and relies on the leader's rounds ending in order.

## The counterexamples

The replicas are A, B and C. Each is a test. The steps are those of the path that the search reported, which may include an idle one.

| Planted bug | Steps | What happens |
|---|---|---|
| `OneWitnessCloses` | 6 | A and B vouch for the anchor. C alone answers the close, and the fence passes it |
| `WitnessesNameNoStarts` | 14 | A vouches and loses its disk. It takes over from B, and only then does B vouch. A and C answer the close with nothing |
| `StartForgetsCloses` | 15 | A answers the close and restarts. After the fence, A and a lagging replica confirm the old generation |
| `StartTakesNoAnchors` | 14 | A and another vouch, and A loses its disk. A and the third answer a head read with nothing |
| `ClosedWitnessAnswersResend` | 8 | A vouches. B answers the close, keeps the anchor when it comes, and vouches for its resend |
| `FenceNeedsNoClose` | 6 | The fence is committed, and two replicas that have not applied it vouch for an anchor |
| `HeadReadCollectsNothing` | 4 | A and B vouch, and the head is read before Raft has the anchor |
| `WitnessAnswersBeforeSync` | 15 | Two vouch, and both lose power. A head read finds nothing |
| `OneRound` | 16 | A and then B are replaced beside their old processes. The new B joins the old A, and they answer a head read without what the new A and the old B vouched for |
| `NoAgreement` | 20 | The same, through both rounds |

We expected one power cut to expose `WitnessAnswersBeforeSync`. It does not, in 93,838 states, because the start takes the anchor back from the other witness. Every
witness that answered has to lose it.

| Shortcut | Steps | What happens |
|---|---|---|
| `AsksBeforeCloseCommits` | 15 | A answers the close and restarts before it is committed, so A is open after the fence |
| `StaysOpenUntilApplied` | 7 | B gives its anchors, and then vouches for one more |
| `ClosesPassHeads` | | A table learns of the reopening before the fence, and confirms the old generation |
| `AnyCloseCounts` | 9 | B answers the first close, applies the reopening and vouches. Its old answer completes the second close |
| `ReadIndexBeforeTakeOver` | 16 | The first anchor is committed after a start has read its index. The start inherits only the second, behind a gap, and does not return it |
| `ReadPassesItsEntry` | 6 | The head is read though the entry with the witnesses' anchors was dropped |
| `DeadlinesAreWitnessed` | 3 | Raft rejects the anchor as late, and two witnesses publish it |
| `AnyDisksAreLost` | 15 | Both witnesses lose their disks. This is the stated limit, and shows that the model's bound on lost disks is not idle |

So the shell must ask the witnesses only after the close is committed, read the index only after the take-over, answer a head read only after its entry, and keep anchors
with deadlines from the witnesses.

Five more changes were made to the product by hand, one at a time, and the tests of the sound design failed for each: returning anchors behind a gap, vouching across a gap,
a full disk that refuses collected anchors, a fence that needs a close but not its anchors, and a bar that needs no close.

## The searches

The counts are from before the witness had a table of its own. None has a counterexample. "Write" has one anchor and a boot under one close. "Confirm" has confirmations in place of the anchor, and "read" has a head read in place of the boot.
"Any fault" is a power cut, an empty disk or a twin.

| Members | Search | States | In the tests |
|---|---|---|---|
| 3 | Write: two anchors; a boot, a bar, a restore or a tombstone | 78,689 | yes |
| 3 | Write: a second generation with an anchor | 23,806 | yes |
| 3 | Write: two closes | 176,544 | yes |
| 3 | Write: two anchors, the first with a deadline | 8,928 | yes |
| 3 | Write: two anchors, a full disk; a boot or a bar | 20,753 | yes |
| 3 | Write: an empty disk | 86,280 | yes |
| 3 | Confirm: two closes | 5,910 | yes |
| 3 | Confirm: two empty disks | 35,291 | yes |
| 3 | Confirm: a twin | 9,207 | yes |
| 3 | Read: three anchors, the second with a deadline | 1,751 | yes |
| 3 | Read: two anchors, an empty or old disk | 118,592 | yes |
| 3 | Read: two empty disks | 12,185 | yes |
| 3 | Read: two power cuts | 293,872 | yes |
| 3 | Read: two twins | 116,302 | yes |
| 5 | Write | 8,547 | yes |
| 5 | Confirm | 73 | yes |
| 5 | Read: two anchors | 9,785 | yes |
| 5 | Read: an empty disk | 119,671 | yes |
| 3 | Write: three anchors, the second with a deadline | 137,955 | |
| 3 | Write: two empty disks | 1,602,669 | |
| 3 | Write: any fault | 2,871,696 | |
| 3 | Write: two anchors, an empty disk | 3,889,872 | |
| 3 | Write: a second generation, two closes | 6,007,970 | |
| 3 | Confirm: two closes, an empty disk | 437,477 | |
| 3 | Confirm: any two faults | 3,720,609 | |
| 3 | Read: any two faults | 6,954,375 | |
| 5 | Write, confirm and read together | 577,748 | |
| 5 | Confirm: an empty disk | 371,994 | |

## Keeping it small

Each log is replayed once on the real state and shared, and an entry that changes nothing is not committed. A replica applies entries only as part of a step that shows the result.
Even so, the first version needed 1,395,997 states for two closes, and did not finish a write with any one fault in 20 s. Three reductions followed.

- Where no replica restarts, states that differ only in the members' positions count as one.
- A replica does not stop at an entry that changes nothing which a witness looks at.
- Hearing and syncing are one step, unless a power cut can still come. Only the searches with power cuts have a start between the two.

Two closes then took 176,544 states, and a group of five fell from 715,148 to 8,547. Every flaw was found after the reductions.
