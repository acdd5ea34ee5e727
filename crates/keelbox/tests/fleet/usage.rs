//! What tenants are billed for.

use std::fs;

use keelbox_chain::Digest;
use rand::{prelude::*, rngs::StdRng};
use redis::Commands;
use serde_json::Value;

use crate::harness::{Fleet, eventually, login};

/// The client's two `CLIENT SETINFO`, and `AUTH`.
const LOGIN_REQUESTS: u64 = 3;

/// One for each tenant that has had the name, oldest first.
fn rows_of(fleet: &Fleet, name: &str) -> Vec<[u64; 4]> {
    let usage = fleet.run("usage --json").exits(0).json();
    let row = |it: &Value| {
        ["stored_bytes", "requests", "received_bytes", "sent_bytes"].map(|key| it[key].as_u64().unwrap())
    };
    usage["tenants"].as_array().unwrap().iter().filter(|it| it["name"] == name).map(row).collect()
}

fn usage_of(fleet: &Fleet, tenant: &str) -> [u64; 4] {
    let [only] = rows_of(fleet, tenant).try_into().unwrap();
    only
}

#[test]
fn usage_adds_up_over_relays_moves_and_crashes() {
    let mut fleet = Fleet::start(2, 2, 1);
    let work = |fleet: &Fleet, host| {
        let mut client =
            eventually("it logs in", || login(&fleet.cluster, host, "t00000", fleet.secret("t00000")).ok());
        for _ in 0..50 {
            let () = client.set("k", [7u8; 1000].as_slice()).unwrap();
            let _: Vec<u8> = client.get("k").unwrap();
        }
    };
    // A login and its greeting add a few requests and bytes.
    let assert_is = |found: [u64; 4], rounds: u64| {
        let least = [1001, 100 * rounds, 50_000 * rounds, 50_000 * rounds];
        let is_near =
            found.iter().zip(least).skip(1).all(|(found, least)| (least..least * 11 / 10).contains(found));
        assert!(is_near && found[0] >= least[0], "{found:?} after {rounds} rounds");
    };
    work(&fleet, "host-0");
    work(&fleet, "host-1");
    assert_is(usage_of(&fleet, "t00000"), 2);
    fleet.run("tenant move t00000 --to host-1").ok();
    work(&fleet, "host-1");
    let before = usage_of(&fleet, "t00000");
    assert_is(before, 3);
    assert_eq!(usage_of(&fleet, "t00001"), [0; 4]);

    fleet.kill("host-0");
    assert_eq!(fleet.run("usage --json").exits(3).json()["missing_hosts"], serde_json::json!(["host-0"]));
    fleet.restart("host-0");
    eventually("the host is back", || (fleet.run("usage").code == Some(0)).then_some(()));
    assert_eq!(usage_of(&fleet, "t00000")[1..], before[1..]);

    fleet.run("tenant delete t00000 --yes").ok();
    let last_bill = [0, before[1], before[2], before[3]];
    assert_eq!(usage_of(&fleet, "t00000"), last_bill);
    fleet.run("tenant create t00000").ok();
    assert_eq!(rows_of(&fleet, "t00000"), [last_bill, [0; 4]]);
}

/// Hosts copy, rewind, remove and forge their files at random, and hide. The operator bills as the guide says.
#[test]
fn nothing_that_hosts_do_with_their_files_raises_a_bill() {
    let seed = std::env::var("USAGE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let mut fleet = Fleet::start(2, 2, 1);
    let requests = |fleet: &Fleet| {
        let usage = fleet.run("usage --json").json();
        usage["tenants"].as_array().unwrap().iter().map(|it| it["requests"].as_u64().unwrap()).sum::<u64>()
    };
    let id = fleet.run("usage --json").json()["tenants"][0]["id"].as_str().unwrap().to_owned();
    let forged = [&[1][..], &hex::decode(id).unwrap(), &[0xff, 0x7f, 1, 1]].concat();
    let forged = [b"keelbox usage 1\n", &Digest::of(&forged).0[..], &forged].concat();
    let (mut files, mut served, mut billed, mut last) = (vec![Vec::new(), forged], 0, 0, 0);
    for round in 0..12 {
        let number = random.random_range(0..2);
        let (host, mut client) = (format!("host-{number}"), fleet.client(&format!("t0000{number}")));
        for _ in 0..100 {
            let () = redis::cmd("PING").query(&mut client).unwrap();
        }
        served += 100 + LOGIN_REQUESTS;
        let now = requests(&fleet);
        (billed, last) = (billed + now.saturating_sub(last), now);
        assert!(billed <= served && billed >= 100, "seed {seed}, round {round}: {billed} billed of {served}");

        let file = fleet.node(&host).disk.join("usage");
        files.push(fs::read(&file).unwrap());
        fleet.kill(&host);
        if random.random_bool(0.5) {
            last = requests(&fleet);
        }
        fs::write(file, files.choose(&mut random).unwrap()).unwrap();
        fleet.restart(&host);
    }
}

#[test]
fn the_first_format_of_what_was_seen_counts_only_what_was_signed() {
    let fleet = Fleet::start(1, 1, 1);
    let id = hex::decode(fleet.run("usage --json").json()["tenants"][0]["id"].as_str().unwrap()).unwrap();
    let (counter, unsigned) = (
        [&[1][..], &[9; 16], &[1], &id, &[5, 6, 7]].concat(),
        [b"\x01\x01h\x01\x01", &id[..], &[1, 1, 1]].concat(),
    );
    fs::write(fleet.dir().join("usage-seen"), [&b"keelbox usage seen 1\n"[..], &counter, &unsigned].concat())
        .unwrap();
    assert_eq!(usage_of(&fleet, "t00000")[1..], [5, 6, 7]);
}
