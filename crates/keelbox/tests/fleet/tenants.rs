//! A tenant's life, and its audit.

use std::fs;

use keelbox_fleet::{Cluster, Ports};
use redis::Commands;

use crate::{
    harness::{Fleet, Ran, eventually, keelbox, login, verdict},
    init::start,
};

fn text(value: &serde_json::Value) -> String {
    value.as_str().unwrap().to_owned()
}

#[test]
fn no_rewind_undoes_a_new_secret_a_quota_or_a_deletion() {
    let mut fleet = Fleet::start(2, 2, 1);
    let created = fleet.run("tenant create acme --json").json();
    let repeat = fleet.run("tenant create acme --json");
    assert!(
        !repeat.stdout.contains(&text(&created["secret"])),
        "a second creator is given the first one's secret"
    );
    assert!(
        repeat.stdout.starts_with(r#"{"error":{"code":"already_exists","#)
            && repeat.stdout.lines().count() == 1
    );
    repeat.fails_with("already exists");
    let (host, first) = (text(&created["host"]), text(&created["secret"]));
    let mut old_client = login(&fleet.cluster, &host, "acme", &first).unwrap();
    let () = old_client.set("k", vec![1u8; 4096]).unwrap();
    let () = fleet.client("t00000").set("k", "v").unwrap();
    fleet.run("tenant create acme").fails_with("already exists");
    let before = [fleet.snapshot(&host, "acme"), fleet.snapshot("host-0", "t00000")];

    let second = text(&fleet.run("tenant rotate-secret acme --json").json()["secret"]);
    assert_ne!(verdict(old_client.get::<_, Vec<u8>>("k")), "");
    fleet.run("tenant delete t00000").fails_with("--yes");
    for _ in 0..2 {
        fleet.run("tenant set-quota acme 1KiB").ok();
        fleet.run("tenant delete t00000 --yes").ok();
    }
    eventually("the copy is freed", || (!fleet.node("host-0").region("t00000").exists()).then_some(()));
    let deleted_secret = fleet.secret("t00000").to_owned();

    fleet.kill_all();
    before.iter().for_each(|snapshot| snapshot.put_back());
    fleet.rerun();
    let names: Vec<_> = fleet.cluster.tenants.iter().map(|tenant| tenant.name.as_str()).collect();
    assert_eq!((names, fleet.secret("acme")), (vec!["acme", "t00001"], second.as_str()));
    assert_eq!(verdict(login(&fleet.cluster, &host, "acme", &first)), "WRONGPASS");
    assert_eq!(verdict(login(&fleet.cluster, "host-0", "t00000", &deleted_secret)), "WRONGPASS");
    let mut client = fleet.client("acme");
    assert_eq!(verdict(client.set::<_, _, ()>("more", "x")), "OOM");
    assert_eq!((client.strlen("k"), client.del("k")), (Ok(4096), Ok(1)));

    let reborn = text(&fleet.run("tenant create t00000 --host host-0 --json").json()["secret"]);
    assert_eq!(login(&fleet.cluster, "host-0", "t00000", &reborn).unwrap().get("k"), Ok(None::<String>));
}

#[test]
fn a_tenant_whose_host_is_down_can_still_be_changed_or_deleted() {
    let mut fleet = Fleet::start(2, 4, 1);
    for tenant in ["t00000", "t00002"] {
        let () = fleet.client(tenant).set("k", "v").unwrap();
    }
    fleet.kill("host-0");
    let secret = text(&fleet.run("tenant rotate-secret t00000 --json").json()["secret"]);
    assert!(fleet.run("tenant delete t00002 --yes").ok().contains("host-0 does not answer"));
    fleet.restart("host-0");
    let mut client =
        eventually("the new secret works", || login(&fleet.cluster, "host-0", "t00000", &secret).ok());
    assert_eq!(client.get("k"), Ok("v".to_owned()));
    eventually("the copy is freed", || (!fleet.node("host-0").region("t00002").exists()).then_some(()));
    for line in ["tenant show nobody", "tenant delete nobody --yes", "audit nobody"] {
        fleet.run(line).fails_with("there is no tenant named nobody");
    }
    fleet.run("tenant set-quota t00002 1GiB").fails_with("has been deleted");
    fleet.run("tenant create acme --host nowhere").fails_with("there is no host named nowhere");
}

#[test]
fn a_tenant_audits_its_receipt_without_the_administrator() {
    let mut fleet = Fleet::start(1, 2, 1);
    let receipt_of = |tenant| {
        let mut client = fleet.client(tenant);
        let () = client.set("k", "v").unwrap();
        redis::cmd("KEELBOX.RECEIPT").query::<String>(&mut client).unwrap()
    };
    let (receipt, foreign) = (receipt_of("t00000"), receipt_of("t00001"));
    receipt_of("t00000");
    fleet.run("tenant set-quota t00000 1GiB").ok();
    let home = tempfile::tempdir().unwrap();
    fleet.run(&format!("tenant auditor t00000 --out {}/mine.toml", home.path().display())).ok();
    let tenant = |line: &str| Ran::of(&mut keelbox(home.path(), &format!("--config mine.toml {line}")));

    let findings = tenant(&format!("audit t00000 --json --receipt {receipt}")).exits(0).json();
    assert_eq!(findings["receipt"]["verdict"], "descends");
    assert_eq!((&findings["fences"], &findings["expired"]), (&2.into(), &serde_json::json!([])));
    assert!(tenant(&format!("audit t00000 --receipt {foreign}")).exits(1).stdout.contains("FOREIGN"));
    tenant("status").fails_with("only allows `keelbox audit`");
    // The ledger enforces the limit, whatever the file claims.
    let file = home.path().join("mine.toml");
    fs::write(home.path().join("edited.toml"), fs::read_to_string(file).unwrap().replace("t00000", "t00001"))
        .unwrap();
    Ran::of(&mut keelbox(home.path(), "--config edited.toml audit t00001")).fails_with("does not allow");

    fleet.run("tenant delete t00000 --yes").ok();
    assert!(tenant(&format!("audit t00000 --receipt {receipt}")).exits(1).stdout.contains("GIVEN UP"));
    fleet.run("tenant create t00000").ok();
    fleet.kill("host-0");
    fleet.run("audit t00000").ok();
    tenant("audit t00000").fails_with("it is another tenant's");
}

#[test]
fn an_audit_proves_a_receipt_whose_anchors_have_expired() {
    let fleet = Fleet::with_flags("--hosts 1 --tenants 1 --anchor-retention 1s");
    let mut client = fleet.client("t00000");
    let () = client.set("k", "v").unwrap();
    let receipt: String = redis::cmd("KEELBOX.RECEIPT").query(&mut client).unwrap();
    let findings = eventually("the anchors after the receipt expire", || {
        let () = client.set("k", "v").unwrap();
        let findings = fleet.run(&format!("audit t00000 --json --receipt {receipt}")).json();
        findings["expired"][0]["last"].as_u64().is_some_and(|last| last > 1).then_some(findings)
    });
    assert_eq!(findings["receipt"]["verdict"], "descends");
    fleet.run("audit t00000").ok();
}

#[test]
fn an_audit_says_that_expired_fences_have_left_a_receipt_unprovable() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::new().unwrap());
    let (dir, mut file) = (dir.path(), String::new());
    let run = |line: &str| Ran::of(keelbox(dir, line).env("KEELBOX_CONFIG", "out/admin.toml"));
    for (name, count, more) in
        [("replica", 2, "anchor_retention = '1s'\nfence_retention = '1s'"), ("host", 4, "")]
    {
        file += &format!("[[{name}]]\nname = '{name}'\naddress = '127.0.0.1'\nlisten = '127.0.0.1'\n");
        file += &format!("disk = '{}'\nthreads = 2\n{more}\n", dir.join(name).display());
        for port in &["peers", "metrics", "records", "files"][..count] {
            file += &format!("ports.{port} = {}\n", ports.take().unwrap());
        }
    }
    fs::write(dir.join("fleet.toml"), file).unwrap();
    run("init fleet.toml --out out").ok();
    let keys = "--bundle out/nodes/replica/bundle --platform-key out/nodes/replica/platform.key";
    run(&format!("format-ledger {keys} --disk replica")).ok();
    let _running = ["replica", "host"].map(|name| start(dir, name));
    run("tenant create-many 1 --out load/cluster.json").ok();
    let cluster = Cluster::read(&dir.join("load/cluster.json")).unwrap();
    let mut client = login(&cluster, "host", "t00000", &cluster.tenant("t00000").unwrap().secret).unwrap();
    let () = client.set("k", "v").unwrap();
    let receipt: String = redis::cmd("KEELBOX.RECEIPT").query(&mut client).unwrap();
    // More fences than the newest one names.
    (1..=5).for_each(|size| drop(run(&format!("tenant set-quota t00000 {size}GiB")).ok()));
    let findings = eventually("the fences after the receipt expire", || {
        let audit = run(&format!("audit t00000 --json --receipt {receipt}"));
        (audit.code != Some(0)).then(|| audit.exits(3).json())
    });
    assert_eq!(findings["receipt"]["verdict"], "unprovable");
    run("audit t00000").ok();
}
