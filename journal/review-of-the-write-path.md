# Review of the write path and of the changed fault tests

A model that wrote none of this code read the host's log, the committer, shipping, healing, and the volume's protocol and gate. It
looked for lost writes, wrong answers, hangs and unbounded memory. It then compared each changed fault test with its form at 7cfd10a.
The verdicts are model-labelled. They come from reading, except where a run is named. The mount's POSIX tree and the sandbox were not
read.

## Findings

No way to lose an acknowledged write or to serve stale data was found.

**Fixed: the log's queue had no bound.** Its comment said that the folders' buffers bound it.

1. With three copies, the owner's log hangs or is slower than the load, while its folders work.
2. Two mirrors make each commit durable, so the owner goes on sealing, and nothing stalls.
3. Each folder writes its buffer back once that is large, so the limits on buffers are never reached.
4. The log's queue still holds every chunk, and grows at the host's write rate until the tenants move.

Past 128 MiB, commits are now synced in their folders. `commits_do_not_pile_up_behind_a_log_that_hangs` failed before the fix.

**An out-of-date S3 signature can write.** [The shortcut](s3-one-parse.md) trusts a request's date if that agrees with the last time heard.

1. A host freezes the owner at ledger time T, and no mirror takes over.
2. A day later it wakes the owner, and delivers a request dated T before any answer of the ledger.
3. The write is applied, dated T, and acknowledged.

No write of that tenant is acknowledged in between, so nothing is lost or reordered. But headers that have leaked stay usable for as long
as the tenant is stopped. Closing this costs every small `PUT` a second round trip, so it stays, and the manual now says so. The shortcut
also skipped the check for reads, where the confirmation brings the time for nothing. That is fixed.

**Not fixed.** Neither has been reproduced, and neither loses a write.

- The committer takes a generation's `admitting` lock for writing when it fails that generation, and a transaction holds the lock while
  it runs. So one tenant's long transaction can then delay every tenant's commits until it ends.
- A replay renames a file, and never looks at its own files again. If the file's version byte is damaged, the file is kept but not read
  again. Repairing it in place ends the refusal only at the next start. Putting it back under its old name works at once.

## Changed tests that were weaker

| Test | What was lost | Now |
|---|---|---|
| `a_disk_whose_syncs_keep_failing_…` lost its lower bound of 4 files | It no longer reached the limit on kept files: it still passed with the limit set to 500 | `folders_that_fail_in_turn_…` has the old bounds, 4 to 7. With that limit it fails, at 22 files |
| `a_file_swapped_under_a_running_region_…` expects another error | It tests `Region::persist`, which ordinary commits do not use. A host notices at write-back, so it can acknowledge writes for a few seconds more, by design | A story requires a running owner to stop within 5 s, and then to refuse |
| The ledger's 250 ms stall comes after three shorter ones | A first stall of 250 ms may now cause an election. That is the price of a hung leader costing 130 ms and not 420 | The old promise is gone. A new test requires that a first stall fails no write |
| The ledger's wall clocks are right by default, and were random | The storm no longer showed that verdicts ignore the calendar | The storm has random clocks again. Three tests of expiry do need right ones: with every clock random, locks last longer |
| The partition that moves nothing now cuts every host off | A lone host rightly loses its tenants now, but no story cut only one pair | One does, and requires that no write fails |
| Program seeds delete their volumes before the check of folder sizes | The check finds what a deleted volume leaves, but not a leak in a live one. The seeds are new, and the bound was made for records alone | Not strengthened |
| S3's new clock test accepts a closed connection past the year 9999 | A host may deny service, but the test did not look at the object afterwards | The object must hold the write if that was acknowledged, and otherwise either value |
| The sweep "asks the ledger nothing" became "writes nothing" | It now reads the ledger once an hour for each tenant, by design. It tested a cost, and no fault | Not strengthened |

## Changed tests that are as strict

| Test | Why |
|---|---|
| The mirror's other journal tests | They moved to the log with their assertions. `lose_disk` also restarts the host, which empties its buffers |
| The clone that replays the log | A replay has fewer steps, and the clone dies at each, where it died at two before. The test now finds the last step itself |
| `hung.rs` | The write that must wait is one that still goes to the folder. A small write must now succeed too |
| `region/overlap.rs`, removed | Only the log overlaps syncs. `races.rs` has both cases, in both orders, on the code that owners use too |
| The blank disk | It blanks the log too, and keeps the old case for after the log has been given back |
| The leftovers, the fleet's `snapshot`, and S3's rewound tenant | They wait until the folder has the bytes. Otherwise there would be nothing to leave or rewind |
| `mend`, `merge`, `rewind_copy`, `lose_copy` | A log file is reused, so laying old bytes over it would be a second fault. Striking out one tenant takes as much from that tenant as before |
| The mirrors model | It keeps both old properties and adds a stronger one, which three flaws now break first. `POWER_CUT` is sound without its flaw, in 1,958,861 states. The model has no log |
| `mar_one_and_empty_the_other` | It had damaged a live block by mistake. Its callers still require dead blocks to be damaged |
| The simulator's slow disk | The fault now ends when it is meant to, and it also reaches jobs that are under way |
| The other placement stories | The limits fell from 15 and 20 s to 2 and 3 s |
| Fences that share messages, removed | It tested a delay that is gone, and no fault |
| `tests/clients` | The changes follow new features. The test of unfinished documents moved to the shares, without its check that a large listing is turned away |
