//! `keelbox dev`, and the main job on the fleet that it starts.

use std::{collections::BTreeSet, fs, net::TcpListener, thread};

use keelbox_fleet::{Ports, port};
use redis::Commands;

use crate::harness::{Fleet, Ran, Started, eventually, keelbox, login, verdict};

#[test]
fn acknowledged_writes_survive_a_kill_and_a_rewound_tenant_alone_is_refused() {
    let mut fleet = Fleet::start(2, 4, 1);
    let tenants = ["t00000", "t00001", "t00002", "t00003"];
    let writers = tenants.map(|tenant| {
        let mut client = fleet.client(tenant);
        let () = client.set("owner", tenant).unwrap();
        thread::spawn(move || (1..).take_while(|&n: &u64| client.set::<_, _, ()>("count", n).is_ok()).count())
    });
    for tenant in tenants {
        let mut client = fleet.client(tenant);
        eventually("writes flow", || {
            client.get::<_, Option<u64>>("count").unwrap().filter(|&count| count > 20)
        });
    }
    let old = fleet.snapshot("host-0", "t00000");
    let () = fleet.client("t00000").set("late", "yes").unwrap();
    fleet.kill_all();
    let acknowledged = writers.map(|writer| writer.join().unwrap());

    fleet.rerun();
    for (tenant, acknowledged) in tenants.into_iter().zip(acknowledged) {
        let (owner, count): (String, usize) = fleet.client(tenant).mget(&["owner", "count"]).unwrap();
        assert_eq!(owner, tenant);
        assert!(
            (acknowledged..=acknowledged + 1).contains(&count),
            "{count} after {acknowledged} acknowledgements"
        );
    }

    fleet.stop();
    let newest = fleet.snapshot("host-0", "t00000");
    old.put_back();
    fleet.rerun();
    for host in ["host-0", "host-1"] {
        assert_eq!(verdict(login(&fleet.cluster, host, "t00000", fleet.secret("t00000"))), "REFUSED");
    }
    let () = fleet.client("t00002").set("neighbour", "fine").unwrap();
    let shown = fleet.run("tenant show t00000 --json").json();
    let copy = &shown["holders"][0];
    assert_eq!((&shown["state"], &copy["state"]), (&"refused".into(), &"rewound".into()), "{shown}");
    assert!(copy["found_version"].as_u64().unwrap() < copy["expected_version"].as_u64().unwrap());
    assert!(fleet.run("tenant show t00000").ok().contains("Next: No copy has the anchored version"));

    newest.put_back();
    assert_eq!(fleet.client("t00000").get("late"), Ok("yes".to_owned()));
}

#[test]
fn the_cluster_file_is_enough_to_restart_or_clone_a_node() {
    let mut fleet = Fleet::start(2, 3, 1);
    let hosts: Vec<_> = fleet.cluster.tenants.iter().map(|tenant| tenant.host.as_str()).collect();
    assert_eq!(hosts, ["host-0", "host-1", "host-0"]);
    let mut addresses = BTreeSet::new();
    for node in fleet.nodes() {
        assert!(node.argv.contains(&node.disk.display().to_string()));
        assert!(
            node.listen
                .values()
                .all(|address| node.argv.contains(address) && addresses.insert(address.clone()))
        );
    }
    let () = fleet.client("t00000").set("k", "v").unwrap();

    fleet.kill("host-0");
    fleet.await_state("t00000", "unreachable");
    let records: u16 =
        fleet.node("host-0").address(port::RECORDS).rsplit(':').next().unwrap().parse().unwrap();
    assert!(!Ports::new().unwrap().keep(records), "another fleet could take a dead node's port");
    fs::rename(&fleet.node("host-0").disk, fleet.dir().join("drive")).unwrap();
    fleet.restart("host-0");
    fleet.await_state("t00000", "refused");
    assert_eq!(fleet.run("tenant show t00000 --json").json()["holders"][0]["state"], "missing");

    let (original, mut ports) = (fleet.node("host-0"), Ports::new().unwrap());
    let changed = |word: &String| match () {
        () if original.listen.values().any(|address| address == word) => {
            format!("127.0.0.1:{}", ports.take().unwrap())
        }
        () if *word == original.disk.display().to_string() => fleet.dir().join("drive").display().to_string(),
        () => word.clone(),
    };
    let _clone = Started::new(&original.argv.iter().map(changed).collect::<Vec<_>>());
    fleet.await_state("t00000", "serving");
    let mut relayed = eventually("a relay finds the clone", || {
        login(&fleet.cluster, "host-1", "t00000", fleet.secret("t00000")).ok()
    });
    assert_eq!(relayed.get("k"), Ok("v".to_owned()));
}

#[test]
fn a_delayed_ledger_stays_that_far_away_when_every_node_restarts() {
    let mut fleet = Fleet::with_flags("--hosts 1 --tenants 1 --ledger-rtt 100ms");
    let names: Vec<_> = fleet.nodes().map(|node| node.name.clone()).collect();
    for _ in 0..2 {
        let mut client = fleet.client("t00000");
        for command in [redis::Cmd::set("k", "v"), redis::Cmd::get("k")] {
            let sent = std::time::Instant::now();
            command.exec(&mut client).unwrap();
            assert!(sent.elapsed().as_millis() >= 100);
        }
        fleet.kill_all();
        names.iter().for_each(|name| fleet.restart(name));
        fleet.await_state("t00000", "serving");
    }
}

#[test]
fn a_rerun_keeps_the_fleet_even_when_a_port_is_taken_and_refuses_another_shape() {
    let mut fleet = Fleet::start(1, 1, 1);
    let () = fleet.client("t00000").set("k", "v").unwrap();
    fleet.stop();
    Ran::of(&mut keelbox(fleet.dir(), "dev --dir . --ledger-replicas 5"))
        .fails_with("has --ledger-replicas 3");
    let _squatters =
        ["host-0", "ledger-0"].map(|name| TcpListener::bind(fleet.node(name).address(port::PEERS)));
    fleet.rerun();
    assert_eq!(fleet.client("t00000").get("k"), Ok("v".to_owned()));

    fleet.stop();
    fs::remove_file(fleet.dir().join("authority.toml")).unwrap();
    Ran::of(&mut keelbox(fleet.dir(), "dev --dir .")).fails_with("authority.toml is missing");
}

#[test]
fn a_new_fleet_leaves_a_folder_of_the_same_name_as_a_replica_alone() {
    let dir = tempfile::tempdir().unwrap();
    let notes = dir.path().join("ledger-0/notes");
    keelbox_fleet::files::write(&notes, b"mine").unwrap();
    Ran::of(&mut keelbox(dir.path(), "dev --dir .")).fails_with("holds files of no known fleet");
    assert_eq!(fs::read(notes).unwrap(), b"mine");
}
