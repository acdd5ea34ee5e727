//! A ledger machine that does not return.

use std::fs;

use redis::Commands;
use rustix::process::Signal;

use crate::harness::{Fleet, eventually, https_get};

fn with_a_write() -> Fleet {
    let fleet = Fleet::start(1, 1, 1);
    let () = fleet.client("t00000").set("k", "kept").unwrap();
    fleet
}

fn await_status(fleet: &Fleet, words: &str) {
    eventually(words, || fleet.run("--timeout 2s status").ok().contains(words).then_some(()));
}

fn assert_served(fleet: &Fleet) {
    fleet.await_state("t00000", "serving");
    assert_eq!(fleet.client("t00000").get::<_, String>("k").unwrap(), "kept");
}

#[test]
fn give_up_brings_the_ledger_back_only_when_it_is_told_of_the_right_replica() {
    let mut fleet = with_a_write();
    fleet.kill_all();
    fleet.restart("host-0");
    fleet.restart("ledger-0");
    fleet.run("ledger give-up ledger-1 ledger-2 --yes").fails_with("most of group 0 does not answer");
    fleet.restart("ledger-1");
    await_status(&fleet, "run `keelbox ledger give-up ledger-2`");
    assert!(
        https_get(&fleet.cluster.ca, fleet.node("ledger-0"), "/health").contains("ledger give-up ledger-2")
    );
    fleet.run("ledger give-up ledger-1 --yes").fails_with("ledger-1 answers");
    fleet.run("ledger give-up ledger-2 host-0 --yes").fails_with("host-0 runs no group");
    fleet.run("ledger give-up ledger-2").exits(3);
    assert!(!fleet.node("ledger-0").disk.join("group-0/standings").exists());

    assert!(fleet.run("ledger give-up ledger-2 --yes").ok().contains("restored from a backup"));
    assert_served(&fleet);
    assert!(fleet.run("ledger give-up ledger-2 --yes").ok().contains("nothing was done"));
    await_status(&fleet, "down and excused: ledger-2");
    fleet.run("can-stop ledger-0").exits(1);
}

#[test]
fn a_replica_that_is_told_to_stop_can_start_again_without_a_dead_peer() {
    let mut fleet = with_a_write();
    fleet.kill("ledger-2");
    fleet.end("ledger-0", Signal::TERM);
    ["ledger-1", "host-0"].into_iter().for_each(|node| fleet.kill(node));
    ["ledger-0", "ledger-1", "host-0"].into_iter().for_each(|node| fleet.restart(node));
    assert_served(&fleet);
}

#[test]
fn an_absent_replica_and_an_empty_one_take_both_orders() {
    let mut fleet = with_a_write();
    fleet.kill_all();
    fs::remove_dir_all(fleet.node("ledger-1").disk.join("group-0")).unwrap();
    ["ledger-0", "ledger-1", "host-0"].into_iter().for_each(|node| fleet.restart(node));
    await_status(&fleet, "run `keelbox ledger give-up ledger-2`");
    fleet.run("ledger give-up ledger-2 --yes").fails_with("counts as a lost disk");
    await_status(&fleet, "has lost most of its disks (ledger-1, ledger-2)");
    fleet.run("ledger force --yes").ok();
    fleet.run("reinstate --yes").ok();
    assert_served(&fleet);
    await_status(&fleet, "down and excused: ledger-2");
}

#[test]
fn an_absent_replica_stays_given_up_while_two_empty_ones_are_forced() {
    let mut fleet = with_a_write();
    fleet.kill_all();
    for node in ["ledger-0", "ledger-1"] {
        fs::remove_dir_all(fleet.node(node).disk.join("group-0")).unwrap();
        fleet.restart(node);
    }
    fleet.restart("host-0");
    await_status(&fleet, "run `keelbox ledger give-up ledger-2`");
    fleet.run("ledger give-up ledger-2 --yes").fails_with("counts as a lost disk");
    fleet.run("ledger force --yes").ok();
    fleet.run("reinstate --yes").ok();
    assert_served(&fleet);
    // It returns with the history that the others have lost.
    fleet.restart("ledger-2");
    fleet.run("can-stop ledger-0 --wait").ok();
    assert_served(&fleet);
}
