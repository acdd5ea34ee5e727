//! Backups, and the deliberate restore.

use std::{fs, thread, time::Duration};

use keelbox_admin::Admin;
use keelbox_fleet::Access;
use keelbox_machine::Machine;
use redis::Commands;

use crate::harness::{Fleet, Ran, eventually, keelbox, login, verdict};

const RESTORE: &str = "tenant restore t00000 --from b";

/// The operator asks, and a holder of `secret` consents.
pub fn authorise(fleet: &Fleet, secret: &str) -> String {
    let asked = fleet.run(&format!("{RESTORE} --json")).exits(3).json();
    let line = format!("authorise-restore {}", asked["request"].as_str().unwrap());
    let consent = Ran::of(keelbox(fleet.dir(), &line).env("KEELBOX_SECRET", secret));
    assert!(consent.stderr.contains(asked["loss"].as_str().unwrap()), "the tenant sees what it gives up");
    format!("{RESTORE} --authorisation {}", consent.ok())
}

#[test]
fn a_retried_restore_does_not_erase_the_writes_made_after_the_first() {
    let mut fleet = Fleet::start(1, 1, 1);
    let mut client = fleet.client("t00000");
    let () = client.set("kept", "yes").unwrap();
    fleet.run("tenant backup t00000 --out b").ok();
    let () = client.set("lost", "yes").unwrap();
    let receipt: String = redis::cmd("KEELBOX.RECEIPT").query(&mut client).unwrap();
    assert!(fleet.run(RESTORE).exits(3).stdout.contains("LOSES every write"));

    fleet.run(&authorise(&fleet, "the operator's guess")).fails_with("not valid");
    let overtaken = authorise(&fleet, fleet.secret("t00000"));
    let () = client.set("not consented to", "yes").unwrap();
    fleet.run(&overtaken).fails_with("not valid");
    assert_eq!(client.exists(&["kept", "lost", "not consented to"]), Ok(3));

    // Any commit voids the consent, and an idle tenant makes one of its own.
    let restore = eventually("the restore is done", || {
        Some(authorise(&fleet, fleet.secret("t00000"))).filter(|line| fleet.run(line).code == Some(0))
    });
    let () = fleet.client("t00000").set("after", "yes").unwrap();
    for _ in 0..2 {
        assert!(fleet.run(&restore).ok().contains("already done"));
        let found = fleet.client("t00000").mget(&["kept", "lost", "after"]);
        assert_eq!(found, Ok([Some("yes"), None, Some("yes")].map(|it| it.map(String::from))));
        fleet.rerun();
    }
    let findings = fleet.run(&format!("audit t00000 --json --receipt {receipt}")).exits(1).json();
    assert_eq!(findings["receipt"]["verdict"], "given-up");
    assert_eq!(findings["restores"], serde_json::json!([findings["receipt"]["slot"]]));
}

#[test]
fn an_online_backup_is_the_way_out_when_every_copy_is_gone() {
    let mut fleet = Fleet::start(2, 1, 1);
    let value = |index: usize| format!("plain text {index} ").repeat(4000);
    let mut client = fleet.client("t00000");
    (0..100).for_each(|index| client.set(index, value(index)).unwrap());
    let writer =
        thread::spawn(move || while client.mset::<_, _, ()>(&[("a", value(1)), ("b", value(1))]).is_ok() {});
    fleet.run("tenant backup t00000 --out b").ok();
    fleet.kill("host-0");
    writer.join().unwrap();

    let backup = fs::read(fleet.dir().join("b")).unwrap();
    assert!(!backup.windows(10).any(|window| window == b"plain text"));
    let offline = |bytes: &[u8]| {
        fs::write(fleet.dir().join("copy"), bytes).unwrap();
        Ran::of(&mut keelbox(fleet.dir(), "verify-backup copy"))
    };
    assert!(offline(&backup).ok().contains("is whole"));
    offline(&backup[..backup.len() - 1]).fails_with("cut short");
    for place in [3, 40, 300, backup.len() / 2, backup.len() - 1] {
        let mut damaged = backup.clone();
        damaged[place] ^= 1;
        offline(&damaged).fails_with("cannot use copy");
    }

    fs::remove_dir_all(&fleet.node("host-0").disk).unwrap();
    let restore = authorise(&fleet, fleet.secret("t00000"));
    fleet.run(&restore).fails_with("name another host with --on");
    fleet.restart("host-0");
    fleet.await_state("t00000", "refused");
    fleet.run("tenant backup t00000 --out none").fails_with("refused");
    assert!(!fleet.dir().join("none").exists());
    assert_eq!(verdict(login(&fleet.cluster, "host-0", "t00000", fleet.secret("t00000"))), "REFUSED");
    fleet.run(&format!("{restore} --on host-1")).ok();
    let mut client = fleet.client("t00000");
    (0..100).for_each(|index| assert_eq!(client.get(index), Ok(value(index))));
    assert!(!fleet.node("host-1").disk.join("restoring").exists());
}

#[test]
fn keys_that_keep_expiring_void_no_consent() {
    let fleet = Fleet::start(1, 1, 1);
    let mut client = fleet.client("t00000");
    let () = client.set("kept", "yes").unwrap();
    fleet.run("tenant backup t00000 --out b").ok();
    let (seconds, _): (u64, u64) = redis::cmd("TIME").query(&mut client).unwrap();
    let mut expiring = redis::pipe();
    for key in 0..600 {
        expiring.cmd("SET").arg(key).arg("lost").arg("PXAT").arg(seconds * 1000 + key * 100).ignore();
    }
    expiring.exec(&mut client).unwrap();

    let restore = authorise(&fleet, fleet.secret("t00000"));
    let before: u64 = redis::cmd("DBSIZE").query(&mut client).unwrap();
    eventually("more keys expire", || {
        let keys: Vec<String> = redis::cmd("KEYS").arg("*").query(&mut client).unwrap();
        (keys.len() as u64 + 20 < before).then_some(())
    });
    fleet.run(&restore).ok();
    assert_eq!(redis::cmd("DBSIZE").query(&mut fleet.client("t00000")), Ok(1));
}

#[test]
fn the_nodes_let_an_archiver_read_heads_but_learn_no_secret_and_change_nothing() {
    let fleet = Fleet::start(1, 1, 1);
    let access = Access::read(&fleet.dir().join("archiver/archiver.toml")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let connect = |patience| {
            Admin::connect(Machine::os(), &access.credential, access.ledger.clone(), Vec::new(), patience)
                .unwrap()
        };
        let (patient, brief) = (connect(Duration::from_secs(30)), connect(Duration::from_secs(1)));
        let (heads, host) = (patient.heads().await.unwrap(), "host-0".parse().unwrap());
        let name = &heads[0].descriptor().name;
        let (secrets, deletion, copy, marking) = tokio::join!(
            brief.credentials(&heads),
            brief.delete(name),
            brief.contents(name),
            brief.resume(&host)
        );
        assert!(secrets.is_err() && deletion.is_err() && copy.is_err() && marking.is_err());
    });
    assert_eq!(fleet.status_of("t00000")["generation"], 1);
}
