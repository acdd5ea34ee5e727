//! Commits that ride with their anchors lose nothing and get nobody refused, and each shortcut is found.

use keelbox_model::{
    riding::{Flaw, Flaw::*, Riding, Setting, Step},
    search,
};

const ONE_RIDER: Setting = Setting::new(3, &[2, 0]);
const TWO_RIDERS: Setting = Setting::new(1, &[3, 0]);
const LONE: Setting = Setting::new(1, &[2, 1]);
const FOLDING: Setting = Setting { checkpoint: Some((1, 1)), ..LONE };
const DATED: Setting = Setting { dated: Some((0, 1)), ..Setting::new(1, &[2, 0]) };

const VERSION: &str = "the disks and the ledger together have the head's version";
const HEAD_READS: &str = "a head read has every acknowledged write";
const VISIBLE: &str = "every visible write stays in the chain";
const DENIED: &str = "a write that is called not applied is not in the chain";
const DEADLINES: &str = "a write that missed its deadline is not in the chain";
const REFUSED: &str = "nobody is refused";

fn assert_found(flaws: &[(Flaw, Setting, &str)]) {
    for &(flaw, setting, property) in flaws {
        print!("{flaw:?}: ");
        search(Riding::new(setting, flaw), 1).assert_breaks(property);
    }
}

#[test]
fn the_design_is_sound() {
    for setting in [ONE_RIDER, LONE, FOLDING, DATED] {
        search(Riding::new(setting, Flawless), 2).assert_sound();
    }
}

#[test]
fn the_shortcuts_of_rows_are_found() {
    assert_found(&[
        (FilesAreHistory, TWO_RIDERS, "some replica has each locked anchor"),
        (VerdictFromFiles, LONE, VISIBLE),
        (VerdictBySlot, LONE, VISIBLE),
        (ReplayTakesDeclined, DATED, DEADLINES),
        (OwnDeadlineOnly, DATED, DEADLINES),
        (ResendLowersRow, LONE, HEAD_READS),
        (ReadSkipsRiders, LONE, HEAD_READS),
        (ReadCommitsNothing, LONE, "a head that was reported stays in the chain"),
        (BarTakesRows, LONE, DENIED),
        (FenceAsksOneWitness, LONE, "no majority confirms a generation that has ended"),
    ]);
}

#[test]
fn the_shortcuts_of_cargo_are_found() {
    assert_found(&[
        (CargoInOwnFile, LONE, VERSION),
        (FileNeedsEarlierFile, TWO_RIDERS, HEAD_READS),
        (RiderSkipsCargo, TWO_RIDERS, VERSION),
        (BareDropsLaterCargo, LONE, VERSION),
        (CollectsNewestCargoOnly, TWO_RIDERS, VERSION),
        (CollectsOneWitnessesCargo, LONE, VERSION),
        (StartDropsCargo, LONE, VERSION),
        (FenceDropsCargo, ONE_RIDER, VERSION),
    ]);
}

#[test]
fn the_shortcuts_of_owners_are_found() {
    assert_found(&[
        (FirstAnchorRides, Setting::new(2, &[1, 1]), VERSION),
        (CheckpointRides, Setting { checkpoint: Some((0, 2)), ..LONE }, VERSION),
        (LeaderGetsItEarly, LONE, REFUSED),
        (ReplySkipsDurability, LONE, "the disks alone have every acknowledged write"),
        (ReplySkipsPublication, LONE, HEAD_READS),
        (DeniesWhatRode, LONE, DENIED),
    ]);
}

#[test]
fn the_shortcuts_of_boots_are_found() {
    assert_found(&[
        (BootSkipsLedger, LONE, REFUSED),
        (BootAsksHoldersFirst, LONE, REFUSED),
        (BootLeavesCargoUnsynced, LONE, VERSION),
        (SeenFromHeadRead, LONE, "the disks alone have the newest seen head"),
    ]);
}

/// With every step, a search comes to these only after a million states.
#[test]
fn the_shortcuts_that_mix_generations_are_found() {
    use Step::*;
    let is_needless =
        |step: &Step| matches!(step, ReplaceWitness(_) | ReuseFiles(_) | Bar(_) | StrayRow { .. } | TellHead);
    for (flaw, setting, property) in [
        (NewestBySlot, Setting::new(1, &[3, 1]), HEAD_READS),
        (WordIgnoresGeneration, Setting::new(1, &[3, 2]), VERSION),
        (WordDropsInherited, Setting { commits: &[2, 2], copies: 2, ..FOLDING }, VERSION),
    ] {
        search(Riding::new(setting, flaw).without(is_needless), 1).assert_breaks(property);
    }
}
