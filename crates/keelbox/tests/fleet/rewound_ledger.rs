//! An operator puts back old copies of all the ledger's replicas.

use std::{
    fs,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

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

fn receipt(fleet: &Fleet, tenant: &str, secret: &str) -> String {
    let mut client = login(&fleet.cluster, "host-0", tenant, secret).unwrap();
    redis::cmd("KEELBOX.RECEIPT").query(&mut client).unwrap()
}

fn create(fleet: &Fleet, arguments: &str) -> String {
    fleet.run(&format!("tenant create {arguments} --json")).json()["secret"].as_str().unwrap().to_owned()
}

#[track_caller]
fn await_refusals(fleet: &Fleet, tenants: &[(&str, &str)]) {
    for (tenant, secret) in tenants {
        for host in &fleet.cluster.hosts {
            eventually("the client is told", || {
                let answer = login(&fleet.cluster, &host.name, tenant, secret)
                    .and_then(|mut it| it.get::<_, String>("k"));
                assert_ne!(answer, Ok("old".to_owned()));
                answer.err().filter(|error| {
                    crate::harness::code(error) == "REFUSED" && error.to_string().contains(WENT_BACK)
                })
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
    // Its owner would repair a ledger that had lost only anchors.
    fleet.run("tenant move t00000 --to host-0").ok();
    set(&fleet, "t00000", &first, "new");
    let late = create(&fleet, "late");
    set(&fleet, "late", &late, "new");
    let tenants = [("t00000", &*first), ("late", &*late)];

    swap_ledger(&mut fleet, "other");
    eventually("a write is refused", || {
        let mut client = login(&fleet.cluster, "host-0", "t00000", &first);
        let written = client.as_mut().map(|it| it.set::<_, _, ()>("other", "x"));
        assert!(!matches!(written, Ok(Ok(()))));
        client.err().filter(|error| crate::harness::code(error) == "REFUSED")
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
fn a_name_that_was_used_again_comes_back_as_its_living_tenant() {
    let mut fleet = Fleet::start(4, 1, 3);
    let first = fleet.secret("t00000").to_owned();
    set(&fleet, "t00000", &first, "old");
    save_ledger(&mut fleet, "other");
    fleet.run("tenant delete t00000 --yes").ok();
    let (second, late) = (create(&fleet, "t00000"), create(&fleet, "late"));
    let tenants = [("t00000", &*second), ("late", &*late)];
    tenants.iter().for_each(|(tenant, secret)| set(&fleet, tenant, secret, "new"));
    let receipts = tenants.map(|(tenant, secret)| receipt(&fleet, tenant, secret));

    swap_ledger(&mut fleet, "other");
    // One of the four hosts has no copy.
    await_refusals(&fleet, &tenants[1..]);
    fleet.run("tenant create late").fails_with("--force");
    fleet.run("reinstate --yes").ok();
    for ((tenant, secret), receipt) in tenants.into_iter().zip(receipts) {
        assert_eq!(get(&fleet, tenant, secret), "new");
        let audit = fleet.run(&format!("audit {tenant} --receipt {receipt}")).ok();
        assert!(audit.contains("began era 1") && audit.contains("descends from the receipt"));
    }
    assert!(login(&fleet.cluster, "host-0", "t00000", &first).is_err());
}

#[test]
fn a_name_that_is_taken_by_force_costs_neither_tenant_its_writes() {
    let mut fleet = Fleet::start(1, 1, 1);
    save_ledger(&mut fleet, "other");
    let lost = create(&fleet, "late");
    set(&fleet, "late", &lost, "lost");
    swap_ledger(&mut fleet, "other");
    await_refusals(&fleet, &[("late", &lost)]);
    let forced = create(&fleet, "late --force");
    set(&fleet, "late", &forced, "forced");
    assert!(fleet.run("reinstate --yes").exits(3).stdout.contains("has the name now"));
    assert_eq!(get(&fleet, "late", &forced), "forced");
    fleet.run("tenant delete late --yes").ok();
    fleet.run("reinstate --yes").ok();
    assert_eq!(get(&fleet, "late", &lost), "lost");
}

#[test]
fn a_lifetime_that_the_ledger_had_lost_does_not_end_early() {
    let mut fleet = Fleet::start(1, 1, 1);
    let secret = fleet.secret("t00000").to_owned();
    set(&fleet, "t00000", &secret, "old");
    save_ledger(&mut fleet, "other");
    // The old ledger's last anchor is now this much older than the key.
    std::thread::sleep(Duration::from_secs(3));
    let mut client = eventually("a login", || login(&fleet.cluster, "host-0", "t00000", &secret).ok());
    let sent = Instant::now();
    let () = client.set_ex("k", "new", 600).unwrap();
    swap_ledger(&mut fleet, "other");
    await_refusals(&fleet, &[("t00000", &secret)]);
    fleet.run("reinstate --yes").ok();
    assert_eq!(get(&fleet, "t00000", &secret), "new");
    let left: u64 = login(&fleet.cluster, "host-0", "t00000", &secret).unwrap().pttl("k").unwrap();
    assert!(
        sent.elapsed() + Duration::from_millis(left + 1) >= Duration::from_secs(600),
        "{left} ms are left"
    );
}

#[test]
fn an_operator_can_knowingly_keep_the_old_ledger() {
    let mut fleet = Fleet::start(1, 1, 1);
    let first = fleet.secret("t00000").to_owned();
    set(&fleet, "t00000", &first, "old");
    save_ledger(&mut fleet, "other");
    let backup = fleet.snapshot("host-0", "t00000");
    set(&fleet, "t00000", &first, "new");
    let receipt = receipt(&fleet, "t00000", &first);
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
    fleet.run("reinstate --keep ledger --yes").exits(2);
    fleet.run("reinstate t00000 --keep 0123456789ab --yes").fails_with("no head is");
    assert!(fleet.run("reinstate t00000 --keep ledger --yes").ok().contains("GIVEN UP"));
    assert_eq!(get(&fleet, "t00000", &first), "old");
    assert!(fleet.run("audit t00000").ok().contains("the ledger's own head"));
    let audit = fleet.run(&format!("audit t00000 --receipt {receipt}"));
    assert!(audit.exits(1).stdout.contains("GIVEN UP: a reinstatement"));
    let status = fleet.run("status").ok();
    assert!(status.contains("has left out") && !status.contains(WENT_BACK));

    // The choice can be taken back, until the other head is discarded.
    set(&fleet, "t00000", &first, "later");
    let listed = fleet.run("reinstate").ok();
    let row: Vec<_> =
        listed.lines().find(|it| it.ends_with("left out earlier")).unwrap().split_whitespace().collect();
    fleet.run(&format!("reinstate t00000 --keep {} --yes", row[2])).ok();
    assert_eq!(get(&fleet, "t00000", &first), "new");
    fleet.run(&format!("audit t00000 --receipt {receipt}")).ok();
    assert!(fleet.run("status").ok().contains("has left out"));
    fleet.run(&format!("tenant discard {} --yes", row[1])).ok();
    assert!(!fleet.run("status").ok().contains("has left out"));
    assert_eq!(get(&fleet, "t00000", &first), "new");
}

#[test]
fn a_ledger_that_lost_its_disks_is_forced_and_gets_back_writes_that_no_host_remembers() {
    let mut fleet = Fleet::start(3, 1, 3);
    let (tenant, secret) = ("t00000", fleet.secret("t00000").to_owned());
    set(&fleet, tenant, &secret, "old");
    assert!(fleet.run("ledger force --yes").ok().contains("nothing was done"));
    save_ledger(&mut fleet, "old");
    set(&fleet, tenant, &secret, "new");
    let newest = receipt(&fleet, tenant, &secret);
    fleet.kill_all();
    let (hosts, replicas) = (fleet.cluster.hosts.clone(), fleet.cluster.ledger.clone());
    hosts.iter().for_each(|host| drop(fs::remove_file(host.disk.join("heads"))));
    replicas.iter().for_each(|replica| fs::remove_dir_all(&replica.disk).unwrap());
    fs::rename(replicas[0].disk.with_extension("old"), &replicas[0].disk).unwrap();
    hosts.iter().chain(&replicas).for_each(|node| fleet.restart(&node.name));

    let shown = fleet.run("ledger force").exits(3).stdout;
    assert!(
        shown.contains("lost the disks of ledger-1, ledger-2") && shown.contains("Nothing has changed"),
        "{shown}"
    );
    assert!(fleet.run("status").ok().contains("run `keelbox ledger force`"));
    fleet.run("ledger force --yes").ok();
    fleet.await_state(tenant, "refused");
    let status = fleet.run("status").ok();
    assert!(
        status.contains("Forced   tenants that have not booted since: 1")
            && status.contains("`keelbox reinstate`"),
        "{status}"
    );

    let shown = fleet.run("reinstate").exits(3).stdout;
    for text in ["(no anchor)", "reported as failed may appear", "any change whose command had not succeeded"]
    {
        assert!(shown.contains(text), "{shown}");
    }
    fleet.run("reinstate --yes").ok();
    assert_eq!(get(&fleet, tenant, &secret), "new");
    let audit = fleet.run(&format!("audit {tenant} --receipt {newest}")).ok();
    assert!(audit.contains("was forced to go on") && audit.contains("no known anchor names"), "{audit}");
    assert!(fleet.run("status").ok().contains("Forced   tenants that have not booted since: 0"));
}
