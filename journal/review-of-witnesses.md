# A review of witnesses, pair links and the tests that changed with them

A model that wrote none of the code read what changed after 0.2.0 (`c053320`), up to `1039504`. The verdicts are model-labelled.

## The write path

It read the witness, the collector, the replica's links to clients, the Raft log's files, the ledger's client, the gate and its
deadlines, the committer, admission, the pair's link, and the store's buffer, holdings and replay. It found no lost write and no
stale answer. These were the questions that took longest:

| Question | Why it is safe |
|---|---|
| Can a new leader read a head of a tenant that it has not applied, and so collect nothing? | It takes no batch before a ReadIndex, which waits for its state |
| Can a log file go while it holds the only copy of a witnessed anchor? | A file goes only after the frame that rewrites the anchors is synced |
| Can a witness's answer pass for the time? | Anchors with a deadline and timed confirmations go only to the leader, and the gate counts them apart |
| Can `Late` be said of an anchor that witnesses hold? | Such an anchor is never sent to them, and those behind it lie behind a gap |
| Can a write be anchored between its transaction and its ticket? | Yes. The ticket is then already open, and a drain waits for it |
| Can the two ends of a link disagree on what a short anchor or a repeat names? | Both keep that state for one connection, and the client drops a message only with its connection. An abridged entry is also checked by its hash |
| Can a dropped large commit count as synced? | Every mark up to it is answered with a full disk |

Three smaller things came out of it:

- **Replicas of two releases logged every refusal**, 383 to 787 lines each in about 5 s. Each end words the cause in its own way, so every
  try looked new. Fixed, with a test.
- **A pair's link looked its owner up before it read a batch of frames**, so it could drop the answer to an owner who came in between.
  That would have delayed a mirror and lost nothing. Found by reading and fixed; there is no test.
- **With no leader, a new login works only through a host that has a copy.** Any other host must read the tenant's head to find its
  owner, and answers `TRYAGAIN` after 3 s.

One suspicion was wrong. This release appends frames of format 3 to a log file whose header says 2, so 0.2.0 might have taken them for
damage and gone back silently. It does not: started on an upgraded fleet, all three replicas of 0.2.0 exited, and the new release then served both tenants.

## Groups of five, and twins

[The argument](ledger-twins.md#decisions-in-building-it) that Raft need not compare two followers' starts holds. The leader counts an answer for an entry that it
has itself. A follower's next start finishes its rounds only if all its peers name the same starts. If they name that leader's start, the leader has
answered, and the floor covers the entry. If they name another, that start of the leader can be in no later majority, and it had to
ask the follower's earlier start or this one, which had the entry or is still asking. A report counts entries that are not yet synced, which the first case needs.
It remains an argument: the model of recovery has three replicas.

## Tests that changed

| Test | The change | Verdict |
|---|---|---|
| `a_restarted_peer_does_not_take_a_replaced_process_back` | Sleeps where it waited for the peer to start | Right, and stricter. The first version waited for the very start that must not finish. It tries the same fork after at least as long, and adds that the peer waits and the group recovers |
| `a_flush_is_one_message...` | Order for each tenant and kind; one message for each witness | Right, and as strict for the new contract. Witnesses and the leader answer side by side, so no wider order exists, and the committer needs none: the gate keeps only the newest operation of each kind. Both counts are exact. The leader's was two batches for a while, and is one again |
| `an_idle_link_sends_each_fence_and_anchor_at_once` | A fence takes exactly one tick | Right. A fence is two entries. It is still an equality, and anchors still take no time |
| `a_far_ledger_takes_one_round_trip...`, the storm | The delay comes from the test's network | As strict: the same times, seeds and assertions |
| `no_rewind_undoes_a_new_secret...`, `a_repeated_create_wakes_mirrors...` | A repeated `create` fails | Right: the old tests asserted the fault. The story still needs the repeat to wake the mirrors, as its write goes only to a living owner |
| `test_a_paused_host_...` | Waits until the host has stopped | Right, with the same assertions and times. A signal takes effect later than it is sent |
| `test_presigned_urls_for_every_kind...` | No prefix in its listings | Right. An unsigned prefix is now refused, and a new test has both cases |
| `..._fits_only_once_...` | The large write may time out | Its outcome was open before too. The deletes and the reads after it are unchanged |
| The store's `failures.rs` (draft) | A disk of 64 MiB for 16 | Only the present test could be judged. It still fills the disk to its last byte |
| `a_program_that_takes_all_the_room...` | 16 deletes for 3 | Stricter |
| `a_tenant_made_just_after_a_host_starts...` | Names the mirrors | Stricter: the old test compared the placement with itself. The host that has just started must still be chosen |
| The ring's four unit tests | Went with the ring | Those of cells cover small fleets, machines and joins. A lost host's tenants now go to two hosts and not six, by design |
| The window's test | Three tests, and a measured gap | Right for the new design. The bound is 4 ms where it was 2, and is asserted exactly |
| The recovery's unit tests | Two rounds | As strict: every assertion has its counterpart |
| `a_hung_region_on` | Counts all blocking jobs, and waits for 8 | Stricter in its bound. Its wait has no limit, and was reported to hang on the mirror. It passed 22 of 22 runs here |
| The `greedy` fault's check of generations | Leaves out changes of holders, unless a mirror was replaced | Right, as such a fence follows the move that sets an episode up. A boot, a failover and a replaced mirror still fail it. It now depends on two log lines; if one is reworded, it either fails or excuses a replaced mirror |
| `test_postgresql`, `test_git`, Valkey and its queue | Run the manual's commands | Stricter: the same checks, with more kills |
| The checks of expiry | A lifetime starts within 8 s | Stricter: there was no bound |
