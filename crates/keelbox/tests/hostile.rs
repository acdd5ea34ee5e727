//! Short runs of the hostile host and the demo, as a user starts them.

use std::{path::Path, process::Command};

use keelbox_fleet::{DevFleet, DevOptions};

const KEELBOX: &str = env!("CARGO_BIN_EXE_keelbox");
/// Light enough for a machine with two cores.
const LOAD: &str = "--tenants 6 --rate 600";

/// Runs the command in a folder outside the checkout, and gives what it printed.
fn keelbox(dir: &Path, arguments: &str, succeeds: bool) -> String {
    let output = Command::new(KEELBOX).args(arguments.split(' ')).current_dir(dir).output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert_eq!(output.status.success(), succeeds, "{printed}");
    printed
}

fn assert_every_promise_was_tested(printed: &str) {
    assert!(printed.contains("passed: 0 violations") && !printed.contains("untested"), "{printed}");
}

fn attack(arguments: &str) {
    let dir = tempfile::tempdir().unwrap();
    assert_every_promise_was_tested(&keelbox(dir.path(), &format!("hostile {LOAD} {arguments}"), true));
}

#[test]
fn three_copies_keep_every_promise() {
    attack("--seed 1 --copies 3 --duration 15s --only pause,rewind,empty-disk,clone-on-copied-disk,move");
}

#[test]
fn one_copy_keeps_every_promise() {
    attack(
        "--seed 2 --copies 1 --duration 15s --only kill,rewind,damage,clone-on-same-disk,rewind-every-copy",
    );
}

#[test]
fn every_recovered_point_is_a_true_state() {
    attack(
        "--seed 9 --copies 3 --duration 12s --archive --only kill,damage,rewind,clone-on-copied-disk,move",
    );
}

#[test]
fn gated_programs_keep_every_promise() {
    attack("--seed 3 --copies 3 --duration 12s --only kill-program,clone-program,cut-off-ledger");
}

#[test]
fn a_ledger_that_loses_machines_and_disks_loses_no_write() {
    attack("--seed 1 --copies 3 --duration 10s --only force-ledger,replace-replica");
}

#[test]
fn no_host_revives_a_revoked_operator() {
    attack("--seed 1 --copies 3 --duration 5s --only revoke-administrator");
}

#[test]
fn no_host_serves_what_has_been_withdrawn() {
    attack("--seed 1 --copies 3 --duration 8s --only suspend,revoke-credential");
}

#[test]
fn wrong_clocks_decide_no_answer() {
    attack("--seed 4 --copies 3 --duration 8s --only wrong-clock");
}

#[test]
fn a_greedy_tenant_spares_its_neighbours() {
    attack("--seed 4 --copies 3 --duration 8s --only greedy");
}

#[test]
fn a_running_fleet_is_checked_and_a_broken_claim_fails() {
    let dir = tempfile::tempdir().unwrap();
    let options = DevOptions { tenants: Some(20), ..DevOptions::default() };
    let _fleet = DevFleet::start(Path::new(KEELBOX), dir.path(), &options).unwrap();
    let watch = format!("hostile {LOAD} --cluster cluster.json --duration 3s");
    let printed = keelbox(dir.path(), &watch, true);
    assert!(
        printed.contains("asked all 20 tenants") && printed.contains("passed: 0 violations"),
        "{printed}"
    );

    // No ledger is an hour away, so every success looks like one that did not wait for it.
    let printed = keelbox(dir.path(), &format!("{watch} --ledger-rtt 1h"), false);
    assert!(printed.contains("BROKEN    4."), "{printed}");
}

#[test]
fn the_demo_shows_a_refusal_and_no_stale_value() {
    let dir = tempfile::tempdir().unwrap();
    let printed = keelbox(dir.path(), "demo", true);
    assert!(printed.contains("REFUSED rewound") && printed.contains("\"250\""), "{printed}");
    assert!(printed.contains("no output; exit status: 75") || printed.contains("Skipped"), "{printed}");
}
