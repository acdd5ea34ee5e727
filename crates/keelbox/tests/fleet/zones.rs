//! Copies and replicas are spread over the zones of the fleet file.

use std::{collections::BTreeSet, fs};

use keelbox_fleet::Ports;

use crate::{
    harness::{Ran, eventually, keelbox},
    init::start,
};

#[test]
fn every_tenant_has_a_copy_in_each_zone_from_its_creation() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::new().unwrap());
    let (dir, mut text) = (dir.path(), String::new());
    let run = |line: &str| Ran::of(keelbox(dir, line).env("KEELBOX_CONFIG", "out/admin.toml"));
    let nodes = ["ledger", "a1", "a2", "b1", "b2", "c1", "c2"];
    for name in nodes {
        let (table, zone) = match name.split_at(1) {
            ("l", _) => ("replica", "zone = 'rack-c'".to_owned()),
            (rack, "1") => ("host", format!("zone = 'rack-{rack}'")),
            (rack, _) => ("host", format!("zone = ' Rack-{} '", rack.to_uppercase())),
        };
        text += &format!("[[{table}]]\nname = '{name}'\naddress = '127.0.0.1'\nlisten = '127.0.0.1'\n");
        text += &format!("disk = '{}'\nthreads = 2\n{zone}\n", dir.join(name).display());
        for port in &["peers", "metrics", "records", "files"][..if table == "host" { 4 } else { 2 }] {
            text += &format!("ports.{port} = {}\n", ports.take().unwrap());
        }
    }
    fs::write(dir.join("fleet.toml"), text.replacen("zone = 'rack-b'", "", 1)).unwrap();
    run("init fleet.toml --check").fails_with("give every [[host]] a zone, or none");
    fs::write(dir.join("fleet.toml"), text).unwrap();
    run("init fleet.toml --out out").ok();
    let keys = "--bundle out/nodes/ledger/bundle --platform-key out/nodes/ledger/platform.key";
    run(&format!("format-ledger {keys} --disk ledger")).ok();
    let mut running = Vec::from(nodes.map(|name| start(dir, name)));
    run("tenant create-many 12 --out load/cluster.json").ok();
    for number in 0..12 {
        let shown = run(&format!("tenant show t{number:05} --json")).json();
        let racks = shown["holders"].as_array().unwrap().iter().map(|it| &it["host"].as_str().unwrap()[..1]);
        assert_eq!(BTreeSet::from_iter(racks), ["a", "b", "c"].into(), "{shown}");
    }
    let expected = "Cells    2 in 3 zones; whole: a1+b1+c1, a2+b2+c2\n";
    eventually("status shows the cells", || run("status").ok().contains(expected).then_some(()));

    run("can-stop --zone Rack-A --wait").ok();
    run("can-stop --zone rack-z").fails_with("no node is in a zone named");
    run("can-stop --zone rack-c").fails_with("group 0 has no majority without it");
    // B3143
    let file = fs::read_to_string(dir.join("out/admin.toml")).unwrap();
    let older = file.lines().filter(|line| !line.starts_with("# Edition") && !line.starts_with("zone"));
    fs::write(dir.join("older.toml"), Vec::from_iter(older).join("\n")).unwrap();
    run("can-stop --zone rack-c --config older.toml").fails_with("older than the fleet");
    running.drain(1..3);
    run("can-stop --zone rack-b").fails_with("which does not answer");
}

#[test]
fn a_new_ledgers_groups_span_the_zones_and_an_old_one_is_told_where_they_do_not() {
    let dir = tempfile::tempdir().unwrap();
    let init = |out: &str, has_zones: bool| {
        let replica = |number: usize| {
            let zone = if has_zones { format!("zone = 'rack-{}'", number / 2) } else { String::new() };
            format!("[[replica]]\nname = 'ledger-{number}'\naddress = '10.0.0.1{number}'\n{zone}\n")
        };
        let text = String::from_iter((0..6).map(replica)) + "[[host]]\nname = 'host'\naddress = '10.0.1.1'";
        fs::write(dir.path().join("f.toml"), text).unwrap();
        Ran::of(&mut keelbox(dir.path(), &format!("init f.toml --out {out}"))).ok()
    };
    assert!(!init("new", true).contains("would stop"));
    init("new", false);
    init("old", false);
    assert!(init("old", true).contains("The loss of zone rack-0 would stop ledger group 0"));
}
