# Bugs found in mirroring and placement

| Bug | Found by | Regression test |
|---|---|---|
| A mirror whose syncs failed was whole again at each new attachment, as it still had the earlier commits. Writes were taken, and hung | Its fault test | `a_mirror_whose_sync_failed_counts_only_after_the_bytes_are_written_again` |
| A file that was rewound under a running mirror was long enough again after the next commit, and the owner went on counting it | Reading the code | `a_mirror_notices_its_disk_being_emptied_rewound_or_damaged_while_it_runs` |
| Under steady load the slower mirror was never level, so it never counted as a copy | Reading the code | `a_mirror_that_is_always_a_little_behind_counts_but_is_not_level_at_the_close` |
| A former holder could be dropped while it alone, beside the owner, had the last commits | Reading the code | the same |
| Healing gave up at the first range that no copy had, though it might be a dead block | Reading the code | `healing_goes_on_past_a_range_that_nobody_has` |
| On a new disk the journal's folder was synced but not the way to it, so a power cut lost acknowledged chunks | Its fault test | `a_mirror_replays_its_journal_before_it_answers_and_is_rid_of_it_when_idle` |
| A replay brought back the end of a released segment, which no comparison reported and so nobody removed | An earlier test | `a_returning_mirror_is_sent_only_what_it_missed_and_drops_what_was_released` |
| The first host to notice a new one gave it more than a share | Its test | `a_new_host_gets_its_share_and_then_the_fleet_rests` |
| Mirrors were chosen from a list of hosts read while the fleet started, so hosts held 271 to 600 copies | Starting 300 hosts | `a_tenant_made_just_after_a_host_starts_may_be_mirrored_there` |
| A mirror that started during read errors left its journal for the next start, and denied having the bytes in it, so a tenant was refused | The simulator | `a_mirror_that_could_not_replay_its_journal_does_not_deny_having_the_bytes` |
| One folder that hung stopped the host's journal, and so every tenant's commits on that mirror. Its bulk bytes also took the whole link, and a thread for each piece | Reading the code | `a_region_that_hangs_on_the_only_mirror_stops_no_neighbour` |
| With a bad dead block on the owner and no whole mirror, the tenant never took a write again. No mirror could copy the segment; the chore that would drop it waited for a mirror; its commit counted only on a mirror that had the segment; and each generation took a write in its first second, which stalled and ended it | Reading the code | `a_bad_dead_block_does_not_keep_a_mirror_from_being_refilled` |
| A host that replaced another never owned a tenant (46, 44 and 0 of 90). The drain filled it with mirrors, and load was compared only by copies held | Following the operator's guide | `a_host_that_replaces_a_drained_one_comes_to_own_tenants_and_then_the_fleet_rests` |
| Two clones started on one disk, and one renamed a journal file that the other had just listed. The other took the file for gone and denied having its bytes, which refuses a tenant with no other copy; if the first then died, until the next start. No order that the test tries lost a byte | Reading the code | `a_mirror_whose_clone_replays_the_journal_too_neither_loses_nor_denies_its_bytes` |
| Nothing limited the journal files that are kept for failed syncs. A folder that failed at each turn left one more each time (30 after 30 failures), on the disk that all tenants share. Each was also read through at every turn, even with no folder to write to. The journal now takes nothing while four are kept | Reading the code | `a_disk_whose_syncs_keep_failing_does_not_fill_with_kept_journal_files` |
| A hang did not count against being well, so a host that woke was handed its tenants at once, not after 10 s. If it was still ending its old generation, which can wait 5 s for a mirror, the hand-over failed after the tenant had drained: a second outage, of 2 s. A machine whose clock stood still while it was frozen still cannot tell | The independent check | `a_host_that_wakes_from_a_hang_is_not_handed_its_tenants_until_it_has_been_well` |
| The search past damage in a journal file read 256 KiB again at each false match. A file cut to one byte under its writer has an epoch of zeros, which matches everywhere: 1 MiB took 115 s to replay, and the mirror answered nothing meanwhile. A file is now given up after 64 damaged places | The independent check, reading the code | `a_file_whose_epoch_is_zeros_is_not_searched_again_from_every_byte` |
| A mirror's disk was emptied while it ran, which took its label and heads, and a bit then flipped in the only sealed key in its new log. At each start it took the disk for another fleet's and exited, so a tenant with two hosts took no write. A key that opens with one byte changed now counts as the fleet's own. Wider damage to every key still stops the host until the operator moves the log: ignoring a lone key would let a start erase another fleet's write | The simulator, seed 30441240 | `a_damaged_key_in_the_log_does_not_make_a_disk_another_fleets` |
