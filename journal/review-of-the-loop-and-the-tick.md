# A review of the witness loop, the tick, the majority's time and eras

A model that wrote none of the code read what changed after `fd6e830`, up to `e05b5ca`. The verdicts are model-labelled, and come from
reading unless a run is named. It looked for lost writes, stale reads, early expiry, wrong "no effect" answers, panics and waits with no end.
**It found none within the promises**, and [four at their edges](#four-findings-and-their-fixes). It found six tests that had become less strict or had gone, and made four of them good.
The three storms of witnesses also passed on 24 new seeds each, from 7000, at `6a7f556`.

It read the witness loop and its files, the collector, the leader, the replicated state, the ledger's client, the committer, the gate, the
pair's link, the crew, the log's rotation, the dial and clock, lifetimes and files' dates, leftovers, labels, lineages and the heads that were seen.
It did not read the relays and trunks, placement, volumes, the region's floor of free space, or how the administrator chooses a head.

## What was ruled out

| Question | Why it is safe |
|---|---|
| Can a table that lags say "open" after a fence? | The fence needs a majority's collection, which marks the tenant closed in the loop's own queue. The mark goes only when the table takes that close, and the reopening comes after the fence |
| A turn reads hosts before it obeys orders. Can a collection miss an anchor? | It returns all that was heard by then, synced or not. Whatever is heard later is declined |
| Can a take-over miss an anchor that is heard between two of its pages? | The answer for that anchor names the new start, so it does not count with the old one's |
| Can a lap write over the only copy of an anchor? | A lap begins only when the append that carried the other file's kept anchors is durable, and appends become durable in order |
| Can a failed first append remove the earlier start's files? | Only the sync of a new file removes them, after the folder's. A later append never does |
| Can a disk trip the table's assertions? | The table and the state come from one snapshot, and Raft installs no older one. A reinstatement must raise the generation. A panic ends the process, so no replica runs on without its loop |
| Can "late, and no effect" be wrong? | It is said only after a bar, which collects first, and only if the head is then short of the anchor |
| Can an owner's own bar make it stand down? | The leader still confirms a barred generation, and an owner boots again while the newest fence is its own |
| Can the committer miss a wake-up? | A signal is lowered before its generation is looked at, and one from before its arrival is made up for. The pipe's review would wake it anyway, so a test would see such a miss only as delay |
| Can a generation wait for ever? | Each wait for the holders or the ledger arms the check for stalls, which stays armed while any lasts |
| Can a restart take a time back? | A start says nothing before it has applied all that was committed, and then takes that horizon as said |
| Can a restored lifetime start early? | A backup goes only to its own tenant, whose last anchor is no older. A reinstatement starts lifetimes at its fence |
| Does writing a folder ahead of its sync free a file of the log? | No. Only a write-back moves the mark that the log waits for |

## Four findings, and their fixes

The review left these by reading. The first three were then reproduced, each by a test that failed before its fix.

- **Missing history counted as expired history.** A ledger goes back, passes a seen head's generation by more than a fence names, and loses a file
  of fences on every replica. The host took its head for an ancestor and forgot it. Now it keeps the head and refuses the tenant, until the file is back
  or the operator reinstates (`missing_history_does_not_make_a_host_forget_a_lost_head`).
  - The price is that an honest ledger with a lost file costs a refusal too, wherever a host has a head more than four fences old that it cannot link.
    Reporting the head without refusing would have served an old version. Reading only the files newer than the head would refuse less often, and was not built.
  - `reinstate` had to change with it. It pools all hosts' proofs, so it would have found no dispute while one host went on refusing. It now lists
    such a head, and the pooled proof gives it a default (`missing_history_of_an_honest_ledger_needs_no_choice`).
- **A witness kept one anchor for each generation number and slot.** After the ledger has gone back, two generations can have one number, and a start
  that met the stray first dropped the witnessed one. Anchors are now sorted by their generation's fence too, in the pages of a take-over as well.
  A stray goes as soon as the table has the other fence, so the chained anchors still lie side by side
  (`a_start_takes_over_witnessed_anchors_whichever_strays_come_first`, on the table alone). The files' format is the same.
- **A call that the witnesses decided stayed in the leader's queue** for as long as there was no leader. `Pipe::review` now takes such calls back, all
  in one request, since each request walks the queue (`what_late_witnesses_decide_is_not_kept_for_the_next_leader`).
- **A flush of over 1,024 calls could be cut short** if its first question filled the links. `Pipe::review` now turns the rest to the leader.

## Tests that were replaced

| Test | As strict? |
|---|---|
| The history checker, for reinstatements | **It was not.** It excused any receipt with lower numbers than the kept head, even one of a rival branch or past its generation's end. And it let any later generation have an earlier slot. Now the receipt must lie in a kept generation, told by its fence's hash, and only a reinstatement takes slots back. Both have known-bad histories |
| `window.rs` | Two tests went with the pace that they tested. **The third, for riders, had no successor**, though the rule had moved into the outbox. It has one now |
| The audit of a real fleet | **Nothing tested exit status 3 any more**, since expired anchors no longer cause it. A fleet whose fences expire now does |
| A fleet that is short of room | **Its tenants had been made four times as large**, which dropped the case that had filled a disk. That size is back beside it, with every assertion but that some copy fits |
| `pipe.rs`, `witnesses.rs` and the storm, with `Tended` | Yes. The task does what the client's own did, and the seeds and waits are the same. The verdict "from the history" has a new set-up, and a probe showed that it still looks one up |
| Witnesses "neither tell the time nor pass a deadline" | The rule was reversed. Its place is taken by an exact reading, and by a late anchor that one witness keeps, with a planted bug |
| A close that cannot finish | Yes, but for the time: two replicas that have not caught up now give none |
| `catches_a_head_read_that_collects_nothing` | Yes. The planted bug has a story with no race, and the old story still runs on the real code |
| The rewound ledger's stories | Yes. One is stricter, as a replayed head may no longer move even the liar. An owner that fenced on the old ledger now needs a reinstatement, as R34 says |
| `admin/tests/audit.rs` | Yes. Forks and lost tails among expired anchors are still contradicted |
| `sim/src/chains.rs` | Yes. Only a reinstatement's own gap is excused |
| The witnesses' model | Stricter: a table can stop inside an entry, and dated anchors are witnessed |
| Placement's stories | The same assertions, but with a zone for each host. One story covers a fleet with none |
| pjdfstest | **No.** It now waits 11 ms for a file's time to move, and waited 1 ms. The kernel dates files now, by its tick, and [the manual](../docs/internals/volumes.md) says so. |
| The alert for cleaning | It makes its garbage by deleting, before the disk is slow. The alert is still shown to fire, but no longer under overwrites |

The volume's storm is new, and with kills it expects a failure whenever any call has failed. The bytes are still compared, and the storm without kills allows no error.

## A story that was wrong

`a_tenant_that_the_ledger_never_knew_keeps_its_files_and_its_name` passed at `6a7f556` and failed at `225151e`. It deletes a tenant, creates another
of the same name, cuts the power, and asks that no segment goes while the new one is refused. Two mirrors still had a segment of the deleted tenant
after the cut, and removed it, as its tombstone allows. Which commit changed that timing was not looked into.

The story's steps and seeds are the same. A segment may now go only if the ledger's head is a tombstone of that very tenant id.
