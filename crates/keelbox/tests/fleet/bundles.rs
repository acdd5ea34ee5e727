//! Hosts that come back with a bundle that they should no longer use, or without the key to it.

use std::{fs, process::Command};

use keelbox_fleet::{FleetFolder, LIFELINE, Plan};
use keelbox_machine::Machine;
use keelbox_seal::PlatformKey;
use redis::Commands;

use crate::harness::{Fleet, Ran, eventually, https_get, login};

/// Does what `keelbox init` does with an edited fleet file.
fn init_again(fleet: &Fleet, edit: impl FnOnce(&mut Plan)) {
    let folder = FleetFolder::new(fleet.dir()).unwrap();
    let mut plan = folder.plan().unwrap().unwrap();
    edit(&mut plan);
    folder.apply(&plan).unwrap();
}

/// Runs a node that is expected to end by itself.
fn run_node(fleet: &Fleet, name: &str) -> Ran {
    let argv = &fleet.node(name).argv;
    Ran::of(Command::new("timeout").arg("60").args(argv).env_remove(LIFELINE))
}

#[test]
fn a_host_that_kept_a_bundle_with_one_copy_is_named_and_gets_no_new_tenant() {
    let mut fleet = Fleet::start(3, 1, 1);
    init_again(&fleet, |plan| plan.copies = 3);
    for host in ["host-1", "host-2"] {
        fleet.kill(host);
        fleet.restart(host);
    }
    let with_copies = fs::read_to_string(&fleet.cluster.admin_config).unwrap();
    assert!(with_copies.contains("copies = 3\n"));
    // The first release's admin.toml does not say how many copies there should be.
    for (name, admin) in [("a", with_copies.clone()), ("b", with_copies.replace("copies = 3\n", ""))] {
        fs::write(&fleet.cluster.admin_config, admin).unwrap();
        let status = eventually("all hosts are up", || {
            Some(fleet.run("status").ok()).filter(|it| it.contains("3 of 3 up"))
        });
        assert!(
            status.contains("1 short of a copy") && status.contains("too few copies: host-0\n"),
            "{status}"
        );
        fleet.run(&format!("tenant create {name} --host host-0")).fails_with("its bundle has copies = 1");
        assert_ne!(fleet.run(&format!("tenant create {name} --json")).json()["host"], "host-0");
        eventually("it has its copies", || (fleet.status_of(name)["copies"] == 3).then_some(()));
    }
}

#[test]
fn a_retired_host_is_shown_until_it_is_revoked_and_then_cannot_come_back() {
    let mut fleet = Fleet::start(4, 4, 3);
    let () = fleet.client("t00000").set("k", "v").unwrap();
    fleet.run("host drain host-3").ok();
    eventually("balancers are told", || {
        https_get(&fleet.cluster.ca, fleet.node("host-3"), "/health")
            .starts_with("HTTP/1.1 503")
            .then_some(())
    });
    init_again(&fleet, |plan| drop(plan.hosts.pop()));
    for command in ["status", "top --frames 1 --interval 10ms"] {
        let shown = fleet.run(command).ok();
        assert!(shown.contains("running, and not in the fleet file: host-3"), "{shown}");
    }
    let relay = |fleet: &Fleet| login(&fleet.cluster, "host-3", "t00000", fleet.secret("t00000"));
    let mut relayed = relay(&fleet).unwrap();

    fleet.run("host revoke host-3").fails_with("add --yes");
    fleet.run("host revoke hots-3 --yes").fails_with("no host named hots-3");
    for (name, what) in [("admin", "the administrator"), ("ledger-1", "a replica"), ("t00001", "a tenant")] {
        fleet.run(&format!("host revoke {name} --yes --retired")).fails_with(&format!("{name} is {what}"));
    }
    fleet.run("host revoke host-9 --yes --retired").ok();
    fleet.run("host revoke host-3 --yes").ok();
    fleet.run("host revoke host-3 --yes").ok();
    eventually("the host stops", || relayed.get::<_, String>("k").err());
    fleet.run("host resume host-3").fails_with("revoked for good");
    for replica in ["ledger-0", "ledger-1", "ledger-2"] {
        fleet.kill(replica);
        fleet.restart(replica);
    }
    assert!(run_node(&fleet, "host-3").exits(78).stderr.contains("host-3 has been revoked"));
    assert!(relay(&fleet).is_err());
    assert_eq!(fleet.client("t00000").get("k"), Ok("v".to_owned()));
}

#[test]
fn a_host_that_is_revoked_with_its_tenants_loses_them_to_their_mirrors() {
    let fleet = Fleet::start(4, 4, 3);
    let () = fleet.client("t00000").set("k", "v").unwrap();
    fleet.run("host revoke host-0 --yes").ok();
    let read = || login(&fleet.cluster, "host-1", "t00000", fleet.secret("t00000"))?.get::<_, String>("k");
    eventually("another host serves it", || {
        Some(fleet.status_of("t00000")).filter(|it| it["host"] != "host-0")
    });
    assert_eq!(eventually("it is read", || read().ok()), "v");
    assert!(fleet.run("status").ok().contains("3 of 3 up; revoked: host-0"));
}

#[test]
fn a_host_with_a_new_platform_key_says_how_to_recover_and_keeps_its_data() {
    let mut fleet = Fleet::start(1, 1, 1);
    let () = fleet.client("t00000").set("k", "v").unwrap();
    fleet.run("host revoke host-0 --yes").fails_with("has the only copy of t00000");
    fleet.kill("host-0");
    let key = fleet.dir().join("nodes/host-0/platform.key");
    fs::write(key, PlatformKey::generate(&Machine::os()).to_file_text()).unwrap();
    run_node(&fleet, "host-0").fails_with("run `keelbox init` again");
    init_again(&fleet, |_| ());
    fleet.restart("host-0");
    assert_eq!(fleet.client("t00000").get("k"), Ok("v".to_owned()));
}
