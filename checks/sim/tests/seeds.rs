//! Random seeds pass, replay exactly, and catch every planted bug.

mod campaign;

use std::ops::Range;

use keelbox_machine::planted::{self, Bug};
use keelbox_sim::run;

const SEEDS: Range<u64> = 0..200;

#[test]
fn seeds_pass() {
    campaign::assert_pass(SEEDS);
}

#[test]
fn a_seed_replays_exactly() {
    campaign::assert_replay_exactly(SEEDS.take(8));
}

#[test]
fn seeds_pass_though_the_witnesses_messages_are_lost_repeated_and_reordered() {
    planted::make_carriers_unruly(10);
    for seed in SEEDS.take(6) {
        assert!(run(seed).is_ok_and(|run| run.report.passed()), "seed {seed}");
    }
}

/// The history checker must object to some seed. A panic does not count.
fn is_caught(bug: Bug) -> bool {
    planted::plant(Some(bug));
    let seed = SEEDS.into_iter().find(|seed| run(*seed).is_ok_and(|run| !run.report.passed()));
    println!("{bug:?}: seed {seed:?}");
    seed.is_some()
}

macro_rules! caught {
    ($($test:ident: $bug:ident,)*) => {$(
        #[test]
        fn $test() {
            assert!(is_caught(Bug::$bug));
        }
    )*};
}

caught! {
    acknowledging_before_publication_is_caught: AckBeforePublication,
    an_anchor_sent_before_its_sync_is_caught: AnchorBeforeSync,
    a_reply_released_by_the_wrong_anchor_is_caught: ReplyByWrongAnchor,
    a_read_that_skips_the_fence_is_caught: ReadSkipsFence,
    a_fence_that_ignores_the_head_is_caught: FenceIgnoresHead,
    deleting_before_publication_is_caught: DeleteBeforePublication,
    rolling_a_tail_forward_is_caught: RollTailForward,
    reusing_the_log_before_the_folders_are_synced_is_caught: LogReusedBeforeFolderSync,
    a_replica_that_trusts_its_disk_is_caught: ReplicaTrustsItsDisk,
}
