# Bugs found in the ledger

| Bug | Found by | Regression test |
|---|---|---|
| A leader whose disk hung kept the lead. Its followers committed without it, until its queue of volumes filled and it stopped answering | Its fault test | `a_leader_whose_disk_hangs_or_fails_does_not_stop_the_group` |
| Two replicas that had both moved each knew only the other's old address, so the second waited for ever | Its fault test | `every_replica_moves_to_another_machine_while_a_client_writes` |
| One follower on a slow link grew the leader's memory without limit, since openraft purges nothing that an open stream has yet to send | Reading openraft's purge path | `a_follower_that_cannot_keep_up_does_not_fill_the_leaders_memory` |
| Asking the peers again could raise the floor, and block a safe election | Review | `a_floor_that_nobody_holds_any_more_falls_only_when_all_have_answered_again` |
| A leader with no quorum still told clients that it led, so their abandoned calls piled up, and hosts' silence ran on | Review | `silence_counts_only_under_one_leader_that_is_listening` |
| An auditor, whose credentials a tenant holds, could open any number of links and send 64 MiB on each, which is decoded before its size is judged. Its links also counted as busy, and so slowed every host's pace | Review | `an_auditor_gets_few_links_and_small_frames` in `wire` |
| One failed read marked a volume as damaged until a peer's copy replaced it. With no such copy, as in a group of one, it counted as missing until a restart, even if it read whole again | Review | `a_volume_that_reads_whole_again_is_no_longer_missing` |
