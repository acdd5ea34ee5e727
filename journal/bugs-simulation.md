# Bugs found by the simulator

A regression test is in `checks/sim/tests/stories/regressions.rs` unless a crate is named. Each fails without its fix.

| Bug | Fix | Regression test |
|---|---|---|
| A running owner lost bytes that no anchor needed yet, such as a commit that had not reached a mirror. No mirror had them, so the client was told `REFUSED`, though the anchored version was safe (6 seeds of 600) | Only a boot refuses. A request that cannot heal ends the generation and is tried on the next | `losing_bytes_that_no_anchor_needs_refuses_nobody` |
| A tenant's only mirror was gone for good. Each new generation admitted a write, stalled and booted again, and each boot reset the time for which the mirror had been absent, so it was never replaced (21 seeds of 4,000, with a short stall limit) | An absence outlasts reboots | `a_lost_mirror_is_replaced_though_the_tenant_keeps_rebooting` |
| A mirror's sync failed, and its process was killed. The next process read the bytes from the page cache, synced a file with nothing dirty, and claimed them, so a commit could be anchored with one durable copy. Only the dead process had known of the failure | The holdings write again whatever they find past their note | `a_new_process_does_not_trust_what_a_failed_sync_left_readable` in `region` |
| A boot healed bytes and could not sync them. The next boot found them readable, and the owner's own copy stayed in the page cache for good (with the row above, 2 seeds of 8,000) | Soon after a boot, an owner with mirrors makes its older segments durable | `bytes_that_a_boot_healed_and_could_not_sync_become_durable` |
| A ledger volume was cut short inside a run of zeros. Its trailer then pointed at the header, which for some groups parses as an index, and the history silently lacked that volume's records (2 seeds of 8,000). The first test of this guess passed without a fix, as it tried one group only | The index must end where the trailer begins | `a_volume_cut_short_anywhere_is_never_read_as_empty` in `ledger` |
| A host gave up its copy of a tenant that had moved away, and its disk was slow. Meanwhile the tenant came back to a clone on the same disk, under the same file names. The late removal took the only copy (1 seed of 100,000). The mirror model had closed this race within one process only | Segments are renamed, the head is read again, and only then are they removed. Healing takes renamed bytes back | `a_slow_clone_does_not_remove_a_tenant_that_has_come_back_to_its_disk` |
| A new tenant's owner died 7 ms after it began to serve, before it had reached a mirror. Mirrors watch only tenants that they know of, so nobody took over until the next sweep of the heads, up to 3 minutes later, though clients kept asking those very mirrors (1 seed of 100,000). Sweeping more often would cost every host all the time, and still be slow | A mirror that reads the head for a client starts to watch. A relay or a `tenant create` that cannot reach the owner tells the mirrors | the three `..._never_heard_from_the_owner` in `creation.rs` |
| `tenant create` lost its reply, and the tenant was deleted before it tried again. It then created the name anew with the same secret, so a secret that a deletion had ended opened the new tenant (1 seed of 100,000) | Each try has a secret of its own | `a_create_that_tries_again_does_not_revive_a_deleted_secret` in `creation.rs` |
| With two copies, a dead block was damaged on the mirror and then the owner's disk was emptied. The owner could not fetch the segment past that block, and said `REFUSED` until the mirror took over 8 s later (1 seed of 100,000) | An owner that cannot heal offers the tenant to a mirror that has the head's commit, and refuses only if none takes it | `a_bad_dead_block_on_the_only_mirror_does_not_refuse_an_emptied_owners_tenant` |
| A mirror's sync failed during a comparison, which lost bytes that had just been put. The next sync found nothing dirty, succeeded and claimed them, so that copy was only in the page cache (1 seed of 100,000) | A failed sync in a comparison forgets what was put, and fails the next sync | `bytes_that_a_failed_comparison_lost_are_not_claimed_by_the_next_sync` in `region` |
| A clone on a mirror's disk removed a tenant's folder, and made it again for a reused name. Its twin remembered the folder's own entry as durable, synced only what was inside, and a power cut took an anchored commit (1 seed of 100,500). A first guess, that two clones replaying one journal each take the other's file for gone, changed nothing in that seed; it was [another bug](bugs-mirrors.md) | Each new segment syncs the folder's entry too | `a_folder_that_a_clone_removed_and_made_again_is_made_durable` in `region` |
| A power cut brought back a deleted tenant's files, in the folder of a reused name. The host's one early look for leftovers came during a 12 ms reboot of the new tenant, so it removed nothing, and the next was 5 to 15 minutes away (seed 4022189 at `44e5c1f`). A look that met no ledger had the same gap | A look that could not finish is repeated in about 10 s | the two `leftovers_..._are_soon_looked_at_again` |
| A mirror acknowledged commits from its journal, and then a sync of their folder failed. The journal's turn ended the claim, but dropped the file all the same. A power cut before the owner had attached again took the mirror's copy, and the owner's disk was lost too, so an anchored version was on no disk and the tenant was refused for good (seed 7113706 at `6c27728`) | A file is kept if any sync of one of its folders has failed, until its chunks have been put and synced again. A replay makes the same check | `a_journal_file_is_kept_until_what_a_failed_sync_lost_is_durable_in_its_folder` in `mirror` |
| A boot on a noticed head, which was older than the tenant's tombstone, healed the folder just after the tombstone had emptied it. The host remembered having removed that copy, so neither the end of the boot nor the look for leftovers removed it again, and the next look was 5 to 15 minutes away (seed 7117178 at `6c27728`) | Each head that gives the host no copy empties the folder, however often it is seen | `files_that_are_healed_after_a_copy_was_removed_go_when_the_head_is_seen_again` in `mirror` |
| A mirror's disk was rewound while it ran. Its folder was repaired, but its journal went on writing after a hole, where a replay stopped. So until the next turn it acknowledged commits that a power cut would lose. Four seconds later one did, the other mirror was down, and the owner's disk was emptied: an anchored version was on no disk (seed 9026115 at `a592f2d`). Checking that the previous record is still there would catch a rewind, but not a flipped bit further back | Each record names its tenants, a replay searches past damage, and each append checks the file's header | `harm_to_a_journal_file_in_use_does_not_hide_the_records_that_follow` in `mirror` |
| A tenant with a bad dead block and an emptied mirror never took a write again, if the stall limit was shorter than a second; the default is 5 s. A host remembered only that a tenant's second of grace had run out, and each generation stalled and ended before that. So each took a new write, and none lived to clean the block away (seeds 11013321 and 11030058 at `dc75b43`) | The grace's deadline itself outlasts generations | `generations_that_stall_within_their_first_second_do_not_keep_a_mirror_from_being_refilled` |

Runs of 101,200 fresh seeds passed at `ad033e5` and at `2da2ebe`, though each had a bug that other seeds then found. One clean run of this
size does not show that none is left.

## An idle lone replica made every host think itself deaf

Seed 20000355 at `3dcae41` left a tenant with no owner for 100 s. A leader tells a host how long ago its quorum last answered. A group of one replica
has no follower to send heartbeats to, so that time stood still while nothing was written. The mirrors took the ledger for out of reach, and a host
that does not hear the ledger takes nothing over. A lone voter now counts as its own quorum. The first guess, the two-minute sweep of heads, was wrong.

## One failed read passed for a ledger that had gone back

Seeds 30262049 and 31001291 at `6f343ae` (2 of 120,720) refused a healthy tenant. No write was lost, and nothing was removed. A host started with a head
more than four fences old, and asked for the fences in between just as the only replica's disk failed a read. The replica said that the file was missing,
and since `6f343ae` a head that only missing history could vouch for refuses its tenant.

A replica now answers "not yet" for the first minute of a disk's errors on a volume, so the reader asks again. A file that is absent or fails its check is
still missing at once. Waiting in the host was not built: it cannot tell the two apart, and `audit` and `reinstate` had the same fault. Waiting for good
would leave a bad sector with no `reinstate`. The minute is a judgement, and counts from the first error since the volume was last scrubbed or fetched.
The tests are the two `read_errors_that_..._missing_history` in `rewound_ledger.rs`.

## Seeds that left a tenant unserved

Two of 208,640 seeds on `8cd172e` left a tenant unserved 90 s after the faults ended. Both pass now: 40440894 is [B66](bugs/B66-a-failed-move-leaves-a-tenant-unwritable.md), and 40211348 is
[B67](bugs/B67-a-seed-leaves-a-tenant-unserved.md).
