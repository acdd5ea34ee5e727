//! Starting without one peer loses nothing to one old disk, and does to two.

use keelbox_model::{
    large_groups::{Budget, Flaw, LargeGroup},
    search,
};

const BROKEN: &str = "a leader that can confirm a read has every committed entry";

fn group(members: usize, restarts: u8, restarting: u8, flaw: Option<Flaw>) -> LargeGroup {
    LargeGroup { members, budget: Budget { campaigns: 1, entries: 1, restarts }, restarting, flaw }
}

#[test]
fn it_is_sound_for_one_old_disk() {
    search(group(5, 1, 0b11111, None), 4).assert_sound();
    search(group(4, 2, 0b0110, None), 4).assert_sound();
}

#[test]
fn it_needs_new_sessions_and_fails_with_two_old_disks() {
    search(group(5, 1, 0b00011, Some(Flaw::NoNewSession)), 4).assert_breaks(BROKEN);
    search(group(4, 2, 0b0011, Some(Flaw::TwoOldDisks)), 4).assert_breaks(BROKEN);
}
