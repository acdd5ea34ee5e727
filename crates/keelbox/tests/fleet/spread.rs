//! A ledger that starts on three machines and spreads over twelve.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use keelbox_fleet::{Cluster, Ports};
use redis::Commands;

use crate::{
    harness::{Ran, eventually, keelbox, login},
    init::start,
};

const REPLICAS: [&str; 3] = ["a", "b", "c"];

/// Ends the load even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn four_groups_spread_from_three_machines_to_twelve_and_no_write_fails() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::new().unwrap());
    let (dir, mut text) = (dir.path(), String::new());
    let run = |line: &str| Ran::of(keelbox(dir, line).env("KEELBOX_CONFIG", "out/admin.toml"));
    let mut add = |table: &str, name: &str, more: &str| {
        text += &format!("[[{table}]]\nname = '{name}'\naddress = '127.0.0.1'\nlisten = '127.0.0.1'\n");
        text += &format!("disk = '{}'\n{more}\n", dir.join(name).display());
        for port in &["peers", "metrics", "records", "files"][..if table == "host" { 4 } else { 2 }] {
            text += &format!("ports.{port} = {}\n", ports.take().unwrap());
        }
        fs::write(dir.join("fleet.toml"), &text).unwrap();
    };
    REPLICAS.iter().for_each(|name| add("replica", name, ""));
    add("host", "host", "");
    run("init fleet.toml --out out").ok();
    for name in REPLICAS {
        let keys = format!("--bundle out/nodes/{name}/bundle --platform-key out/nodes/{name}/platform.key");
        run(&format!("format-ledger {keys} --disk {name}")).ok();
    }
    let mut nodes: Vec<_> = ["a", "b", "c", "host"].iter().map(|name| start(dir, name)).collect();
    run("tenant create-many 16 --out load/cluster.json").ok();
    run("tenant auditor t00000 --out auditor.toml").ok();
    fs::copy(dir.join("out/admin.toml"), dir.join("old.toml")).unwrap();
    let cluster = Cluster::read(&dir.join("load/cluster.json")).unwrap();

    let stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = Stop(&stopped);
        for tenant in &cluster.tenants {
            let mut client = login(&cluster, "host", &tenant.name, &tenant.secret).unwrap();
            let stopped = &stopped;
            scope.spawn(move || {
                for count in (1_u64..).take_while(|_| !stopped.load(Relaxed)) {
                    assert_eq!(client.incr("count", 1), Ok(count));
                    thread::sleep(std::time::Duration::from_millis(20));
                }
            });
        }
        for (from, group) in REPLICAS.iter().flat_map(|from| (1..4).map(move |group| (from, group))) {
            add(
                "replica",
                &format!("{from}{group}"),
                &format!("takes = {{ group = {group}, from = '{from}' }}"),
            );
        }
        run("init fleet.toml --out out").ok();
        for from in REPLICAS {
            drop(nodes.remove(0));
            for group in 1..4 {
                fs::remove_dir_all(dir.join(format!("{from}/group-{group}"))).unwrap();
            }
            nodes.extend(["", "1", "2", "3"].map(|group| start(dir, &format!("{from}{group}"))));
            eventually("the new machines have caught up", || {
                run("status").ok().contains("4 groups have a leader\n").then_some(())
            });
        }
    });
    for (from, group) in REPLICAS.iter().flat_map(|from| (0..4).map(move |group| (from, group))) {
        let disk = dir.join(if group == 0 { from.to_string() } else { format!("{from}{group}") });
        let groups = (0..4).filter(|it| disk.join(format!("group-{it}")).exists());
        assert_eq!(Vec::from_iter(groups), [group]);
    }
    cluster.tenants.iter().for_each(|tenant| drop(run(&format!("audit {}", tenant.name)).ok()));

    // With a file from before the moves, the machines are found all the same.
    let said = run("--config old.toml status").ok();
    assert!(said.contains("4 groups have a leader\n"), "{said}");
    drop(nodes.remove(3));
    assert!(run("status").ok().contains("; down: a2\n"));
    assert!(run("--config old.toml status").ok().contains("; down: a (at 127.0.0.1:"));
    nodes.clear();
    run("--config auditor.toml audit t00000 --timeout 1s").fails_with("ask the operator for a new file");

    for (takes, cause) in [
        ("group = 0, from = 'a'", "a must keep a group"),
        ("group = 1, from = 'a'", "group 1 of a is taken twice"),
        ("group = 4, from = 'b'", "groups are 0 to 3"),
        ("group = 0, from = 'a1'", "the members of group 0 are a, b, c"),
    ] {
        let table = format!("[[replica]]\nname = 'd'\naddress = 'd'\ntakes = {{ {takes} }}\n");
        fs::write(dir.join("wrong.toml"), fs::read_to_string(dir.join("fleet.toml")).unwrap() + &table)
            .unwrap();
        run("init wrong.toml --check").fails_with(cause);
    }
}
