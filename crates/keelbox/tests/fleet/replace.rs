//! Replacing replicas with `authority.toml` out of reach.

use std::{fs, process::Command};

use keelbox_fleet::{Cluster, FINAL_STATUS, Ports};
use redis::Commands;

use crate::{
    harness::{Ran, eventually, keelbox, login},
    init::start,
};

#[test]
fn every_replica_moves_to_a_spare_and_an_old_machine_is_shut_out() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::new().unwrap());
    let (dir, mut text) = (dir.path(), "copies = 1\nledger_groups = 2\n".to_owned());
    let run = |line: &str| Ran::of(keelbox(dir, line).env("KEELBOX_CONFIG", "out/admin.toml"));
    let names_of_ports = ["peers", "metrics", "records", "files"];
    for (table, name, count) in
        [("replica", "a", 2), ("replica", "b", 2), ("replica", "c", 2), ("host", "h", 4)]
    {
        text += &format!("[[{table}]]\nname = '{name}'\naddress = '127.0.0.1'\nlisten = '127.0.0.1'\n");
        text += &format!("disk = '{}'\n", dir.join(name).display());
        names_of_ports[..count]
            .iter()
            .for_each(|port| text += &format!("ports.{port} = {}\n", ports.take().unwrap()));
    }
    fs::write(dir.join("fleet.toml"), &text).unwrap();
    run("init fleet.toml --out out").ok();
    let files = |folder: &str| format!("--bundle {folder}/bundle --platform-key {folder}/platform.key");
    for name in ["a", "b", "c"] {
        run(&format!("format-ledger {} --disk {name}", files(&format!("out/nodes/{name}")))).ok();
    }
    let mut nodes = ["a", "b", "c", "h"].map(|name| Some(start(dir, name)));
    run("tenant create-many 1 --out load/cluster.json").ok();
    let cluster = Cluster::read(&dir.join("load/cluster.json")).unwrap();
    let client = || login(&cluster, "h", "t00000", &cluster.tenants[0].secret);
    let () = client().unwrap().set("k", "v").unwrap();

    // A fleet of an earlier release has no spares until `init` has run again, which changes no node.
    fs::remove_dir_all(dir.join("out/spares")).unwrap();
    run("ledger replace a --address 127.0.0.2").fails_with("run `keelbox init` again");
    let said = run("init fleet.toml --out out").ok();
    assert!(said.contains("wrote out/spares") && said.contains("No node has changed"), "{said}");
    fs::rename(dir.join("out/authority.toml"), dir.join("offline")).unwrap();
    run("ledger replace h --address 127.0.0.2").fails_with("none of the fleet's replicas: a, b, c");
    run("ledger replace a --address 127.0.0.2:7400").fails_with("not a DNS name or IP address");

    Ran::of(Command::new("cp").arg("-a").arg(dir.join("out/nodes/a")).arg(dir.join("old-files"))).ok();
    let is_whole = || run("status").ok().contains("2 groups have a leader\n").then_some(());
    for (place, name) in ["a", "b", "c"].into_iter().enumerate() {
        nodes[place] = None;
        fs::rename(dir.join(name), dir.join(format!("old-{name}"))).unwrap();
        assert!(run(&format!("ledger replace {name} --address 127.0.0.2")).ok().contains("left for it: 2"));
        nodes[place] = Some(start(dir, name));
        eventually("the replacement has caught up", is_whole);
        if place == 0 {
            let returned = run(&format!("ledger {} --disk old-a --peers 127.0.0.1:0", files("old-files")));
            assert!(
                returned.exits(FINAL_STATUS.into()).stderr.contains("a later machine has replaced this one")
            );
        }
    }
    eventually("the tenant is served", || client().ok()?.set::<_, _, ()>("other", "v").ok());

    fs::rename(dir.join("offline"), dir.join("out/authority.toml")).unwrap();
    fs::write(dir.join("fleet.toml"), text.replacen("127.0.0.1", "127.0.0.2", 6)).unwrap();
    run("init fleet.toml --out out").ok();
    drop(nodes);
    let _nodes = ["a", "b", "c", "h"].map(|name| start(dir, name));
    eventually("the bundles that `init` has made since are not shut out", is_whole);
    assert_eq!(eventually("the tenant reads", || client().ok()?.get::<_, String>("k").ok()), "v");
}
