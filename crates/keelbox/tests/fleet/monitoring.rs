//! Status, metrics, health and logs.

use std::{fs, io::Write, process::Command, thread};

use redis::Commands;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Fleet, Started, eventually, https_get};

#[test]
fn status_and_health_tell_the_truth_without_the_ledger_and_during_boot() {
    let mut fleet = Fleet::start(2, 2, 1);
    let health = |fleet: &Fleet, node: &str| https_get(&fleet.cluster.ca, fleet.node(node), "/health");
    for node in fleet.nodes() {
        eventually("the node is healthy", || {
            health(&fleet, &node.name).starts_with("HTTP/1.1 200").then_some(())
        });
    }
    let () = fleet.client("t00000").set("k", "v").unwrap();
    let expected = serde_json::json!({"name": "t00000", "host": "host-0", "state": "serving", "generation": 1,
        "anchor": 1, "copies": 1, "wanted_copies": 1, "reason": "", "readers": ["host-0"]});
    assert_eq!(fleet.status_of("t00000"), expected);
    assert!(fleet.run("top --frames 1 --interval 10ms").ok().contains("2 of 2 up"));

    for node in ["ledger-0", "ledger-1", "host-1"] {
        fleet.kill(node);
    }
    fleet.restart("host-1");
    fleet.restart("ledger-1");
    let table = eventually("the ledger is missed", || {
        Some(fleet.run("status").ok()).filter(|table| table.contains("waiting for all their peers: ledger-1"))
    });
    assert!(table.contains("down: ledger-0") && table.contains("unconfirmed"), "{table}");
    for node in ["host-1", "ledger-1"] {
        assert!(health(&fleet, node).starts_with("HTTP/1.1 503"));
    }
    fleet.run("--timeout 300ms tenant create acme").fails_with("the ledger does not answer");
    fleet.restart("ledger-0");
    assert_eq!(fleet.await_state("t00001", "serving")["generation"], 2);
}

#[test]
fn sigterm_drains_and_the_host_reads_nothing_of_a_tenant_in_logs_or_metrics() {
    let mut fleet = Fleet::start(1, 1, 1);
    let writers: Vec<_> = (0..8)
        .map(|_| {
            let mut client = fleet.client("t00000");
            let () = client.set("private key", "private value").unwrap();
            thread::spawn(move || {
                (0..).take_while(|_| client.incr::<_, _, u64>("private count", 1).is_ok()).count()
            })
        })
        .collect();
    let metrics: String = fleet.nodes().map(|node| https_get(&fleet.cluster.ca, node, "/metrics")).collect();
    let rules = include_str!("../../../../docs/alerts.yml");
    let words = rules.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("keelbox_")) {
        assert!(metrics.contains(&format!("\n{name}")), "an alert uses {name}, which no node has");
    }
    fleet.end("host-0", Signal::TERM);
    let acknowledged: usize = writers.into_iter().map(|writer| writer.join().unwrap()).sum();
    fleet.restart("host-0");
    let count: Option<usize> = fleet.client("t00000").get("private count").unwrap();
    assert_eq!(count.unwrap_or(0), acknowledged, "a drain leaves no write in doubt");

    let logs: String = fleet.nodes().map(|node| fs::read_to_string(&node.log).unwrap()).collect();
    assert!(logs.contains("draining"));
    for line in logs.lines() {
        assert!(serde_json::from_str::<serde_json::Value>(line).unwrap()["level"].is_string());
    }
    for secret in ["private", fleet.secret("t00000")] {
        assert!(!logs.contains(secret) && !metrics.contains(secret));
    }
}

#[test]
fn nodes_whose_standard_error_is_full_start_serve_and_stop() {
    let mut fleet = Fleet::start(1, 1, 1);
    let (_unread, mut full) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&full, true).unwrap();
    while full.write(&[0]).is_ok() {}
    rustix::io::ioctl_fionbio(&full, false).unwrap();
    fleet.kill_all();
    let start = |argv: &[String]| {
        Started(Command::new(&argv[0]).args(&argv[1..]).stderr(full.try_clone().unwrap()).spawn().unwrap())
    };
    let nodes = Vec::from_iter(fleet.nodes().map(|node| start(&node.argv)));
    fleet.await_state("t00000", "serving");
    let () = fleet.client("t00000").set("k", "v").unwrap();
    for mut node in nodes.into_iter().rev() {
        kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
        eventually("it stops", || node.0.try_wait().unwrap());
    }
}
