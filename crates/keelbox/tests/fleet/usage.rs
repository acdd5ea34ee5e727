//! What tenants are billed for.

use redis::Commands;
use serde_json::Value;

use crate::harness::{Fleet, eventually, login};

fn usage_of(fleet: &Fleet, tenant: &str) -> [u64; 4] {
    let usage = fleet.run("usage --json").exits(0).json();
    let found =
        usage["tenants"].as_array().unwrap().iter().find(|it| it["name"] == tenant).unwrap_or(&Value::Null);
    ["stored_bytes", "requests", "received_bytes", "sent_bytes"].map(|key| found[key].as_u64().unwrap())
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
    assert_eq!(usage_of(&fleet, "t00000"), [0, before[1], before[2], before[3]]);
    fleet.run("tenant create t00000").ok();
    assert_eq!(usage_of(&fleet, "t00000"), [0; 4]);
}
