//! Files that an earlier build wrote still open. They hold throwaway keys, and are never written again: a new
//! format gets new files.

use std::{fs, path::Path};

use keelbox_fleet::{Access, FleetFolder};

use crate::harness::{Ran, keelbox};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden");

#[test]
fn a_stored_backup_still_verifies() {
    let verdict = Ran::of(&mut keelbox(Path::new(GOLDEN), "verify-backup backup-1")).ok();
    assert!(verdict.starts_with("backup-1 is whole: t00000 at version 1 (slot 1)"), "{verdict}");
}

#[test]
fn a_stored_authority_still_issues_for_the_same_fleet() {
    let (golden, dir) = (Path::new(GOLDEN), tempfile::tempdir().unwrap());
    fs::copy(golden.join("authority-1.toml"), dir.path().join("authority.toml")).unwrap();
    let folder = FleetFolder::new(dir.path()).unwrap();
    let host = folder.apply(&folder.plan().unwrap().unwrap()).unwrap().pop().unwrap();
    let (bundle, admin) =
        (folder.node(&host).open().unwrap(), Access::read(&golden.join("admin-1.toml")).unwrap());
    assert_eq!((&bundle.identity.ca, bundle.ledger), (&admin.credential.ca, admin.ledger));
}
