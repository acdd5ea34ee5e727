//! Eras lose no write that anybody remembers, and each of the rules that they replace does.

use keelbox_model::{
    eras::{Budget, ENDED, Eras, Flaw, KEPT, NAME_HELD, NOTICED},
    search,
};

const FORKS: Budget =
    Budget { writes: 2, boots: 2, reuses: 0, rewinds: 1, forgettings: 2, reinstatements: 1 };
const NAMES: Budget = Budget { writes: 1, boots: 0, reuses: 1, ..FORKS };
const TWICE: Budget =
    Budget { writes: 1, boots: 1, reuses: 0, rewinds: 2, forgettings: 1, reinstatements: 2 };

#[test]
fn the_design_is_sound() {
    for budget in [FORKS, NAMES, TWICE] {
        search(Eras { budget, flaws: &[] }, 4).assert_sound();
    }
}

#[test]
fn the_released_rules_and_first_guesses_are_refuted() {
    for (flaws, budget, broken) in [
        (&[Flaw::TwoGenerationsSettle], FORKS, NOTICED),
        (&[Flaw::HostSuppliesTheHead], FORKS, KEPT),
        (&[Flaw::NumbersChoose], FORKS, KEPT),
        (&[Flaw::NamesakeWins], NAMES, KEPT),
        (&[Flaw::OnlyAfterAnOutage], FORKS, NOTICED),
        (&[Flaw::CreatorAloneIsAsked], NAMES, NAME_HELD),
        (&[Flaw::NoExpectedHead], FORKS, KEPT),
        (&[Flaw::SilenceIsConsent], FORKS, KEPT),
        (&[Flaw::EraAboveLedgerAlone], TWICE, ENDED),
    ] {
        search(Eras { budget, flaws }, 1).assert_breaks(broken);
    }
}
