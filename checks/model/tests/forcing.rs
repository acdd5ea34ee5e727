//! A forced ledger loses nothing that the holders have, and each shortcut does.

use keelbox_model::{
    forcing::{Budget, Flaw, Forcing, KEPT, LASTS, OPENS},
    search,
};

const ONCE: Budget = Budget { commits: 3, fences: 1, losses: 1, wipes: 1, pauses: 1, mishaps: 0 };
const TWICE: Budget = Budget { commits: 2, fences: 2, losses: 2, wipes: 0, pauses: 1, mishaps: 0 };
const MISHAP: Budget = Budget { pauses: 0, mishaps: 1, ..ONCE };
const LOST_FENCE: Budget = Budget { commits: 2, fences: 2, ..MISHAP };

#[test]
fn the_design_is_sound() {
    for budget in [ONCE, TWICE, MISHAP, LOST_FENCE] {
        search(Forcing { budget, flaw: None }, 4).assert_sound();
    }
}

#[test]
fn each_shortcut_is_refuted() {
    for (flaw, budget, broken) in [
        (Flaw::NoCheck, ONCE, KEPT),
        (Flaw::TwoHoldersAreEnough, ONCE, KEPT),
        (Flaw::OnlyBootsAreChecked, ONCE, KEPT),
        (Flaw::OwnGenerationOnly, Budget { fences: 2, ..ONCE }, KEPT),
        (Flaw::HeadsOnly, ONCE, KEPT),
        (Flaw::LongestTail, ONCE, KEPT),
        (Flaw::KeepsWhatNobodyHas, ONCE, OPENS),
        (Flaw::HolderKeepsCounting, ONCE, KEPT),
        (Flaw::AttachesUnconfirmed, ONCE, KEPT),
        (Flaw::TwoHostsHide, ONCE, KEPT),
        (Flaw::NoStamps, MISHAP, KEPT),
        (Flaw::LastMomentIsLostUnnoticed, MISHAP, KEPT),
        (Flaw::OnlyNamedHostsAreHeard, LOST_FENCE, KEPT),
        (Flaw::DamagedTailIsDropped, MISHAP, KEPT),
        (Flaw::ChangeIsNotRemembered, LOST_FENCE, LASTS),
        (Flaw::FenceHidesStamps, MISHAP, KEPT),
    ] {
        search(Forcing { budget, flaw: Some(flaw) }, 1).assert_breaks(broken);
    }
}
