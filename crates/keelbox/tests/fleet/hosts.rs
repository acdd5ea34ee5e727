//! The operator's commands on a fleet with three copies.

use std::{fs, thread};

use redis::Commands;

use crate::{
    backup::authorise,
    harness::{Fleet, eventually},
};

/// Runs `act` while a client writes to t00000, and then checks every write that was acknowledged.
fn under_load(fleet: &Fleet, act: impl FnOnce() + Send) {
    let (mut client, mut acknowledged) = (fleet.client("t00000"), Vec::new());
    thread::scope(|scope| {
        let acting = scope.spawn(act);
        for key in (0u64..).take_while(|_| !acting.is_finished()) {
            match client.set(key, key) {
                Ok(()) => acknowledged.push(key),
                Err(_) => client = fleet.client("t00000"),
            }
        }
    });
    assert_eq!(fleet.client("t00000").mget(&acknowledged), Ok(acknowledged));
}

#[test]
fn a_busy_tenant_is_moved_and_its_host_drained_without_losing_a_write() {
    let mut fleet = Fleet::start(4, 8, 3);
    let () = fleet.client("t00000").set("first", "yes").unwrap();
    under_load(&fleet, || {
        for host in ["host-1", "host-2", "host-3", "host-3"] {
            fleet.run(&format!("tenant move t00000 --to {host}")).ok();
            assert_eq!(fleet.status_of("t00000")["host"], host);
        }
        fleet.run("tenant move t00000 --to host-9").fails_with("there is no host named host-9");
        for _ in 0..2 {
            assert!(fleet.run("host drain host-3").ok().contains("can be stopped"));
        }
        fleet.run("tenant move t00000 --to host-3").fails_with("is drained");
    });
    assert_eq!(fleet.run("tenant list --host host-3 --json").json(), serde_json::json!([]));
    eventually("the drained host is empty", || {
        (!fleet.node("host-3").region("t00000").exists()).then_some(())
    });

    fleet.rerun();
    assert_ne!(fleet.cluster.tenant("t00000").unwrap().host, "host-3");
    assert_eq!(fleet.client("t00000").get("first"), Ok("yes".to_owned()));
    assert!(fleet.run("status").ok().contains("draining: host-3"));
    fleet.run("host resume host-3").ok();
    fleet.run("tenant move t00000 --to host-3").ok();
    fleet.run("tenant delete t00000 --yes").ok();
    eventually("every copy is freed", || {
        fleet.nodes().all(|node| !node.region("t00000").exists()).then_some(())
    });
}

#[test]
fn each_copy_explains_itself_and_a_restore_brings_all_three_back() {
    let mut fleet = Fleet::start(3, 1, 3);
    let mut client = fleet.client("t00000");
    let () = client.set("k", "old").unwrap();
    fleet.run("tenant backup t00000 --out b").ok();
    let old = fleet.snapshot("host-0", "t00000");
    let () = client.set("k", "new".repeat(1000)).unwrap();
    fleet.stop();
    for mirror in ["host-1", "host-2"] {
        fs::remove_dir_all(&fleet.node(mirror).disk).unwrap();
    }
    let mut damaged = fleet.snapshot("host-0", "t00000");
    damaged.move_to(&fleet.node("host-1").region("t00000"));
    let (newest_segment, _) = damaged.files.iter_mut().max_by_key(|(bytes, _)| bytes.len()).unwrap();
    newest_segment.iter_mut().skip(1500).for_each(|byte| *byte ^= 1);
    damaged.put_back();
    old.put_back();

    fleet.rerun();
    fleet.await_state("t00000", "refused");
    let shown = fleet.run("tenant show t00000 --json").json();
    let state_on = |host: &str| {
        &shown["holders"].as_array().unwrap().iter().find(|it| it["host"] == host).unwrap()["state"]
    };
    assert_eq!(["host-0", "host-1", "host-2"].map(state_on), ["rewound", "damaged", "missing"], "{shown}");

    fleet.run(&authorise(&fleet, fleet.secret("t00000"))).ok();
    assert!(fleet.status_of("t00000")["copies"].as_u64().unwrap() >= 2, "one disk could undo the restore");
    fleet.kill("host-0");
    fs::remove_dir_all(&fleet.node("host-0").disk).unwrap();
    fleet.restart("host-0");
    assert_eq!(fleet.client("t00000").get("k"), Ok("old".to_owned()));
    eventually("all copies are whole", || (fleet.status_of("t00000")["copies"] == 3).then_some(()));
}
