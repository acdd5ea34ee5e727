//! An operator puts back old copies of all the ledger's replicas.

use std::{fs, path::Path, process::Command};

use redis::Commands;

use crate::harness::{Fleet, Ran, eventually, https_get, login};

const WENT_BACK: &str = "the ledger has gone back";

/// Stops the replicas, has `change` work on each one's disk, and starts them.
fn with_ledger_stopped(fleet: &mut Fleet, change: impl Fn(&Path)) {
    let replicas = fleet.cluster.ledger.clone();
    replicas.iter().for_each(|replica| fleet.kill(&replica.name));
    replicas.iter().for_each(|replica| change(&replica.disk));
    replicas.iter().for_each(|replica| fleet.restart(&replica.name));
}

fn save_ledger(fleet: &mut Fleet, name: &str) {
    with_ledger_stopped(fleet, |disk| {
        Ran::of(Command::new("cp").arg("-a").arg(disk).arg(disk.with_extension(name))).ok();
    });
}

fn swap_ledger(fleet: &mut Fleet, name: &str) {
    with_ledger_stopped(fleet, |disk| {
        let (other, between) = (disk.with_extension(name), disk.with_extension("between"));
        for (from, to) in [(disk, &*between), (&other, disk), (&between, &other)] {
            fs::rename(from, to).unwrap();
        }
    });
}

fn set(fleet: &Fleet, tenant: &str, secret: &str, value: &str) {
    eventually("a write is taken", || {
        login(&fleet.cluster, "host-0", tenant, secret).ok()?.set::<_, _, ()>("k", value).ok()
    });
}

fn get(fleet: &Fleet, tenant: &str, secret: &str) -> String {
    eventually("a read is answered", || login(&fleet.cluster, "host-0", tenant, secret).ok()?.get("k").ok())
}

#[track_caller]
fn await_refusals(fleet: &Fleet, tenants: &[(&str, &str)]) {
    for (tenant, secret) in tenants {
        for host in &fleet.cluster.hosts {
            eventually("the client is told", || {
                let answer = login(&fleet.cluster, &host.name, tenant, secret)
                    .and_then(|mut it| it.get::<_, String>("k"));
                assert_ne!(answer, Ok("old".to_owned()));
                answer
                    .err()
                    .filter(|error| error.code() == Some("REFUSED") && error.to_string().contains(WENT_BACK))
            });
        }
        assert!(fleet.await_state(tenant, "refused")["reason"].as_str().unwrap().contains(WENT_BACK));
    }
}

#[test]
fn an_old_ledger_is_refused_until_it_is_replaced_or_brought_forward() {
    let mut fleet = Fleet::start(3, 1, 3);
    let first = fleet.secret("t00000").to_owned();
    set(&fleet, "t00000", &first, "old");
    save_ledger(&mut fleet, "other");
    set(&fleet, "t00000", &first, "new");
    let late = fleet.run("tenant create late --json").json()["secret"].as_str().unwrap().to_owned();
    set(&fleet, "late", &late, "new");
    let tenants = [("t00000", &*first), ("late", &*late)];

    swap_ledger(&mut fleet, "other");
    eventually("a write is refused", || {
        let mut client = login(&fleet.cluster, "host-0", "t00000", &first);
        let written = client.as_mut().map(|it| it.set::<_, _, ()>("other", "x"));
        assert!(!matches!(written, Ok(Ok(()))));
        client.err().filter(|error| error.code() == Some("REFUSED"))
    });
    let hosts = fleet.cluster.hosts.clone();
    hosts.iter().for_each(|host| fleet.kill(&host.name));
    hosts.iter().for_each(|host| fleet.restart(&host.name));
    await_refusals(&fleet, &tenants);
    assert!(fleet.run("status").ok().contains("keelbox reinstate"));
    assert!(fleet.run("tenant show t00000").ok().contains("newest disks"));
    let metrics = https_get(&fleet.cluster.ca, &hosts[0], "/metrics");
    assert!(metrics.contains("keelbox_host_conditions{kind=\"ledger-went-back\"} 1"));
    fleet.run("--timeout 2s tenant delete t00000 --yes").fails_with(WENT_BACK);

    swap_ledger(&mut fleet, "other");
    tenants.iter().for_each(|(tenant, secret)| assert_eq!(get(&fleet, tenant, secret), "new"));

    swap_ledger(&mut fleet, "other");
    hosts.iter().for_each(|host| fleet.kill(&host.name));
    hosts.iter().for_each(|host| fleet.restart(&host.name));
    await_refusals(&fleet, &tenants);
    assert!(fleet.run("reinstate").exits(3).stdout.contains("late"));
    fleet.run("reinstate --yes").ok();
    for (tenant, secret) in tenants {
        assert_eq!(get(&fleet, tenant, secret), "new");
        set(&fleet, tenant, secret, "newer");
        fleet.run(&format!("audit {tenant}")).ok();
    }
    eventually("the fleet is well", || (!fleet.run("status").ok().contains(WENT_BACK)).then_some(()));
}

#[test]
fn an_operator_can_knowingly_keep_the_old_ledger() {
    let mut fleet = Fleet::start(1, 1, 1);
    let first = fleet.secret("t00000").to_owned();
    set(&fleet, "t00000", &first, "old");
    save_ledger(&mut fleet, "other");
    let backup = fleet.snapshot("host-0", "t00000");
    set(&fleet, "t00000", &first, "new");
    swap_ledger(&mut fleet, "other");
    fleet.kill("host-0");
    fleet.restart("host-0");
    await_refusals(&fleet, &[("t00000", &first)]);
    // The cleaner may have removed what the old version needs.
    backup
        .files
        .iter()
        .filter(|(_, path)| !path.exists())
        .for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fleet.run("reinstate --keep-ledger --yes").ok();
    assert_eq!(get(&fleet, "t00000", &first), "old");
}
