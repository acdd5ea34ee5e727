//! An operator starts nodes on the wrong disks.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use keelbox_fleet::Process;
use redis::Commands;
use serde_json::Value;

use crate::harness::{Fleet, Ran, Started, eventually};

/// A fleet with a write in every tenant, and every copy whole.
fn filled(hosts: usize) -> Fleet {
    let fleet = Fleet::start(hosts, hosts, 3);
    for tenant in &fleet.cluster.tenants {
        eventually("a write is taken", || fleet.client(&tenant.name).set::<_, _, ()>("k", &tenant.name).ok());
    }
    eventually("every copy is in its folder", || {
        let copies = |host: &Process| fs::read_dir(host.disk.join("tenants")).map_or(0, Iterator::count);
        fleet.cluster.hosts.iter().all(|host| copies(host) == 3).then_some(())
    });
    fleet
}

fn assert_whole(fleet: &Fleet) {
    for tenant in &fleet.cluster.tenants {
        let value: String = eventually("a read is answered", || fleet.client(&tenant.name).get("k").ok());
        assert_eq!(value, tenant.name);
    }
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| contents(&entry.unwrap().path())).collect(),
        // The ballast is large, and holds nothing.
        Err(_) if path.ends_with("ballast") => [(path.into(), Vec::new())].into(),
        Err(_) => [(path.into(), fs::read(path).unwrap())].into(),
    }
}

fn swap(a: &Path, b: &Path) {
    rustix::fs::renameat_with(rustix::fs::CWD, a, rustix::fs::CWD, b, rustix::fs::RenameFlags::EXCHANGE)
        .unwrap();
}

fn restart_all(fleet: &mut Fleet) {
    Vec::from_iter(fleet.nodes().map(|node| node.name.clone())).iter().for_each(|name| fleet.restart(name));
}

/// Makes the hosts' disks look like those of an earlier release.
fn remove(fleet: &Fleet, file: &str) {
    fleet.cluster.hosts.iter().for_each(|host| fs::remove_file(host.disk.join(file)).unwrap());
}

#[track_caller]
fn assert_refused(node: &Process, whose: &str) {
    let before = contents(&node.disk);
    Ran::of(Command::new(&node.argv[0]).args(&node.argv[1..])).fails_with(&format!("is the disk of {whose}"));
    assert!(contents(&node.disk) == before);
}

fn await_leftovers(fleet: &Fleet, count: usize) -> Vec<Value> {
    eventually("the leftovers are counted", || {
        fleet.run("status --json").json()["leftovers"].as_array().cloned().filter(|it| it.len() == count)
    })
}

#[test]
fn hosts_on_the_other_cells_disks_erase_nothing() {
    let mut fleet = filled(6);
    let cells = fleet.run("status --json").json()["cells"].clone();
    let member = |cell: usize, at: usize| fleet.node(cells[cell]["members"][at].as_str().unwrap()).clone();
    let pairs = [0, 1, 2].map(|at| (member(0, at), member(1, at)));
    let swap_cells = || pairs.iter().for_each(|(a, b)| swap(&a.disk, &b.disk));
    // The ledger goes first, so that no failover gives the other cell a copy.
    fleet.kill_all();
    swap_cells();
    for (a, b) in &pairs {
        assert_refused(a, &format!("enclave {} of this fleet", b.name));
        assert_refused(b, &format!("enclave {} of this fleet", a.name));
    }

    remove(&fleet, "label");
    restart_all(&mut fleet);
    let leftovers = await_leftovers(&fleet, 18);
    assert!(fleet.run("status").ok().contains("the tenant's own holders are not all whole"));
    let discard = format!("tenant discard {} --yes", leftovers[0]["id"].as_str().unwrap());
    fleet.run(&discard).fails_with("holders are not all whole");

    fleet.kill_all();
    swap_cells();
    restart_all(&mut fleet);
    assert_whole(&fleet);
    eventually("the disks are adopted", || {
        fleet.cluster.hosts.iter().all(|host| host.disk.join("label").exists()).then_some(())
    });
}

#[test]
fn a_staging_fleet_on_a_live_fleets_disks_erases_nothing() {
    let (mut live, mut staging) = (filled(3), Fleet::start(3, 3, 3));
    let disks: Vec<_> =
        live.nodes().zip(staging.nodes()).map(|(a, b)| (a.disk.clone(), b.disk.clone())).collect();
    let swap_all = |disks: &[(PathBuf, PathBuf)]| disks.iter().for_each(|(a, b)| swap(a, b));
    let (ledgers, hosts) = disks.split_at(live.cluster.ledger.len());
    live.kill_all();
    staging.kill_all();
    swap_all(&disks);
    for node in staging.nodes() {
        let role = if node.name.starts_with("host") { "enclave" } else { "ledger" };
        assert_refused(node, &format!("{role} {} of another fleet", node.name));
    }
    swap_all(ledgers);
    remove(&staging, "label");
    staging.cluster.hosts.iter().for_each(|host| assert_refused(host, "a host of another fleet"));

    // Now nothing says whose the copies are. The operator discards one, by its id.
    remove(&staging, "heads");
    let kept = staging.dir().join("kept");
    for (host, (_, disk)) in hosts.iter().enumerate() {
        fs::create_dir_all(&kept)
            .and_then(|()| fs::rename(disk.join("log"), kept.join(host.to_string())))
            .unwrap();
    }
    restart_all(&mut staging);
    let doomed = await_leftovers(&staging, 9).into_iter().find(|it| it["name"] == "t00002").unwrap();
    let id = doomed["id"].as_str().unwrap();
    let has_files = || {
        hosts
            .iter()
            .flat_map(|(_, disk)| contents(&disk.join("tenants")).into_keys())
            .any(|it| it.to_string_lossy().contains(id))
    };
    assert!(staging.run("status").ok().contains("the ledger does not know this tenant"));
    assert!(staging.run(&format!("tenant discard {id}")).exits(3).stdout.contains("--yes") && has_files());
    staging.run("tenant discard t00002 --yes").exits(2);
    staging.run(&format!("tenant discard {} --yes", "0".repeat(32))).fails_with("no host");
    staging.run(&format!("tenant discard {id} --yes")).ok();
    await_leftovers(&staging, 6);
    staging.kill_all();
    assert!(!has_files());

    swap_all(hosts);
    for (host, (disk, _)) in hosts.iter().enumerate() {
        drop(fs::remove_dir_all(disk.join("log")));
        fs::rename(kept.join(host.to_string()), disk.join("log")).unwrap();
    }
    restart_all(&mut live);
    live.cluster.tenants.truncate(2);
    assert_whole(&live);
}

/// A link that is pointed at another filesystem does to a path what a mount does, and needs no privilege.
#[test]
fn a_node_that_starts_before_its_drive_is_mounted_leaves_the_drive_alone() {
    let (mut fleet, drives) = (filled(3), tempfile::tempdir_in("/dev/shm").unwrap());
    for name in ["ledger-0", "host-0"] {
        fleet.kill(name);
        let (node, drive) = (fleet.node(name).clone(), drives.path().join(name));
        drop(fs::remove_file(node.disk.join("ballast")));
        Ran::of(Command::new("mv").arg(&node.disk).arg(&drive)).ok();
        let (before, link) = (contents(&drive), fleet.dir().join("link"));
        let mut early = Started::new(&node.argv);
        eventually("it writes where it is", || {
            (node.disk.join("label").exists() && contents(&node.disk).len() > 2).then_some(())
        });
        std::os::unix::fs::symlink(&drive, &link).unwrap();
        swap(&link, &node.disk);
        eventually("it stops", || {
            drop(fleet.client("t00001").set::<_, _, ()>("other", "write"));
            early.0.try_wait().unwrap()
        });
        assert!(contents(&drive) == before);
        fs::remove_dir_all(link).unwrap();
        fleet.restart(name);
    }
    assert_whole(&fleet);
}
