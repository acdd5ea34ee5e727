//! What a host's bundle and platform key open, with a copy of every disk and of the archive.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use bytes::Bytes;
use futures::TryStreamExt;
use keelbox_admin::{Contents, backup::Backup};
use keelbox_chain::{Head, Record, TenantId};
use keelbox_fleet::FleetFolder;
use keelbox_machine::Machine;
use keelbox_region::{Config, Store};
use keelbox_seal::{Boxes, Keyring, TenantKey};
use redis::Commands;

use crate::harness::{Fleet, Ran, eventually, keelbox, login};

/// The sizes of a key that is sealed under the fleet's, and of one in a host's log.
const SEALED_KEY_BYTES: [usize; 2] = [81, 90];
/// The size in a log of the keys of a tenant that has had one rekey.
const LOGGED_REKEY_BYTES: usize = 146;

fn files(path: &Path) -> Vec<Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files(&entry.unwrap().path())).collect(),
        Err(_) if path.ends_with("ballast") => Vec::new(),
        Err(_) => {
            let mut bytes = fs::read(path).unwrap();
            bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 128));
            vec![bytes]
        }
    }
}

/// Every signed fence in these bytes, whatever the file's format. Each follows its length, which takes two bytes.
fn fences(bytes: &[u8]) -> impl Iterator<Item = Head> {
    bytes.windows(3).enumerate().filter(|(_, it)| it[0] >= 0x80 && it[2] == 4).filter_map(|(at, it)| {
        let length = usize::from(it[0] & 0x7f) | usize::from(it[1]) << 7;
        let fence = Record::parse(Bytes::copy_from_slice(bytes.get(at + 2..at + 2 + length)?)).ok()?;
        Some(Head { last: fence.clone(), fence }).filter(|head| head.verify().is_ok())
    })
}

/// Whether `key` reads all of the version in the backup `b`. That is a copy of an owner's segments, which no cleaner moves on from.
fn reads_the_backup(fleet: &Fleet, key: &TenantKey) -> bool {
    let file = std::io::Cursor::new(fs::read(fleet.dir().join("b")).unwrap());
    let (head, chunks): (_, Vec<_>) = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let backup = Backup::open(Box::new(file)).await.unwrap();
        (backup.head().clone(), Contents::from(backup).chunks.try_collect().await.unwrap())
    });
    assert!(head.version().number > 0);
    let scratch = tempfile::tempdir().unwrap();
    let store = Store::new(Machine::os(), scratch.path(), Config::default());
    let folder = store.folder(&head.descriptor().name, head.tenant(), key);
    chunks.iter().for_each(|chunk| drop(folder.put(chunk)));
    folder.open_with_gaps(&head.version()).and_then(|it| it.verify_all()).is_ok()
}

#[test]
fn a_stolen_bundle_opens_the_tenants_that_its_host_has_held_and_no_other() {
    let mut fleet = Fleet::start(6, 6, 3);
    let write = |fleet: &Fleet, name: &str| {
        eventually("a write is taken", || fleet.client(name).set::<_, _, ()>("k", name).ok())
    };
    let names = Vec::from_iter(fleet.cluster.tenants.iter().map(|it| it.name.clone()));
    names.iter().for_each(|name| write(&fleet, name));
    let cells = eventually("both cells are shown", || {
        Some(fleet.run("status --json").json()["cells"].clone()).filter(|it| it[1].is_object())
    });
    let (stolen, far) = (cells[0]["members"][0].as_str().unwrap(), cells[1]["members"][0].as_str().unwrap());
    let on = |host: &str| fleet.cluster.tenants.iter().find(|it| it.host == host).unwrap().name.clone();
    let (leaver, never_held) = (on(stolen), on(far));
    let archive = fleet.dir().join("archive");
    // Or it might be moved to even out the load.
    fleet.run(&format!("tenant move {never_held} --to {far}")).ok();
    // One tenant leaves the host, and the host builds a copy of one that it has never held.
    fleet.run(&format!("tenant move {leaver} --to {far}")).ok();
    fleet.run(&format!("tenant clone {never_held} --as near-copy --host {stolen}")).ok();
    fleet
        .run(&format!(
            "tenant clone {} --as far-copy --host {far}",
            on(cells[0]["members"][1].as_str().unwrap())
        ))
        .ok();
    fleet.run(&format!("archive run --once --to {}", archive.display())).ok();
    write(&fleet, &never_held);
    fleet.run(&format!("tenant backup {leaver} --out b")).ok();
    let readers =
        eventually("the ledger answers", || fleet.status_of(&leaver)["readers"].as_array().cloned());
    assert!(readers.contains(&stolen.into()));
    fleet.kill_all();

    let hosts = Vec::from_iter(fleet.cluster.hosts.iter().flat_map(|it| files(&it.disk)));
    let ledger = Vec::from_iter(fleet.cluster.ledger.iter().flat_map(|it| files(&it.disk)));
    let places = [hosts, ledger, files(&archive)];
    let mut tenants = BTreeMap::<TenantId, Vec<Head>>::new();
    for place in &places {
        let found = Vec::from_iter(place.iter().flat_map(|it| fences(it)));
        assert_eq!(BTreeSet::from_iter(found.iter().map(Head::tenant)).len(), names.len() + 2);
        found.into_iter().for_each(|head| tenants.entry(head.tenant()).or_default().push(head));
    }
    let has_held =
        |heads: &[Head]| heads.iter().any(|it| it.descriptor().holders().any(|host| host.as_str() == stolen));
    let name_of = |heads: &[Head]| heads[0].descriptor().name.to_string();
    let held = BTreeSet::from_iter(tenants.values().filter(|it| has_held(it)).map(|it| name_of(it)));
    // A failover may have given it more than were planned.
    assert!(held.contains(&leaver) && held.contains("near-copy") && held.len() < tenants.len(), "{held:?}");

    // The thief also tries the bundle's keys under each other host's name, which has them try that host's boxes.
    let bundle = FleetFolder::new(fleet.dir()).unwrap().node(&stolen.parse().unwrap()).open().unwrap();
    let posing_as = |host: &str| {
        let mut bundle = bundle.clone();
        bundle.identity.peer.name = host.into();
        bundle.keyring().unwrap()
    };
    let keyrings: Vec<Keyring> = fleet.cluster.hosts.iter().map(|it| posing_as(&it.name)).collect();
    let candidates = places
        .iter()
        .flatten()
        .flat_map(|file| SEALED_KEY_BYTES.map(|length| file.windows(length)))
        .flatten();
    let candidates = BTreeSet::from_iter(
        candidates.filter(|it| matches!(it, [1, ..] | [3, _, _, _, _, _, _, _, _, 1, ..])),
    );
    let opens = |keys: &Keyring, heads: &[Head]| {
        heads.iter().any(|head| keys.key_of(head).is_ok() || keys.secret_of(head).is_ok())
            || candidates.iter().any(|sealed| keys.unseal_key(heads[0].tenant(), sealed).is_ok())
    };
    let opened = tenants.values().filter(|heads| keyrings.iter().any(|keys| opens(keys, heads)));
    assert_eq!(BTreeSet::from_iter(opened.map(|it| name_of(it))), held);

    // What it opens is the tenant's data and secret, and the newest fences say who can.
    let keys = posing_as(stolen);
    for heads in tenants.values() {
        let newest = heads.iter().max_by_key(|it| it.rank()).unwrap();
        let readers = Boxes::of(newest.descriptor()).unwrap().readers().unwrap();
        assert_eq!(readers.iter().any(|it| it.as_str() == stolen), has_held(heads));
        if name_of(heads) == leaver {
            assert_eq!(keys.secret_of(newest).unwrap().as_str(), fleet.secret(&leaver));
            assert!(reads_the_backup(&fleet, &keys.key_of(newest).unwrap()));
        }
    }
}

#[test]
fn a_tenant_whose_holders_are_all_lost_is_recovered_only_with_the_authority() {
    let mut fleet = Fleet::start(2, 2, 1);
    let () = fleet.client("t00000").set("k", "v").unwrap();
    let (archive, authority) = (fleet.dir().join("archive"), fleet.dir().join("authority.toml"));
    fleet.run(&format!("archive run --once --to {}", archive.display())).ok();
    let offline = fs::read(&authority).unwrap();
    fs::remove_file(&authority).unwrap();
    let recover = |name: &str| {
        format!("tenant recover t00000 --from {} --as {name} --host host-1 --json", archive.display())
    };
    fleet.run(&recover("by-holder")).ok();

    fleet.kill("host-0");
    // It still has the key that it was lent.
    fleet.kill("host-1");
    fleet.restart("host-1");
    fleet.await_state("t00001", "serving");
    let refusal = fleet.run(&format!("--timeout 5s {}", recover("by-authority"))).exits(1).stdout;
    assert!(refusal.contains("authority.toml"), "{refusal}");
    fs::write(&authority, offline).unwrap();
    let made = fleet.run(&recover("by-authority")).json();
    let mut client =
        login(&fleet.cluster, "host-1", "by-authority", made["secret"].as_str().unwrap()).unwrap();
    assert_eq!(client.get("k"), Ok("v".to_owned()));
}

fn get(fleet: &Fleet, tenant: &str, secret: &str) -> String {
    eventually("a read is answered", || {
        let host = fleet.status_of(tenant)["host"].as_str()?.to_owned();
        login(&fleet.cluster, &host, tenant, secret).ok()?.get("k").ok()
    })
}

/// At its owner, since another host may be revoked.
fn set(fleet: &Fleet, tenant: &str, value: &str) {
    eventually("a write is taken", || {
        let host = fleet.status_of(tenant)["host"].as_str()?.to_owned();
        login(&fleet.cluster, &host, tenant, fleet.secret(tenant)).ok()?.set::<_, _, ()>("k", value).ok()
    })
}

#[test]
fn a_revoked_hosts_bundle_opens_nothing_that_is_written_afterwards() {
    let mut fleet = Fleet::start(4, 1, 3);
    let (name, archive) = ("t00000", fleet.dir().join("archive"));
    let store = |fleet: &Fleet| fleet.run(&format!("archive run --once --to {}", archive.display())).ok();
    set(&fleet, name, "before");
    store(&fleet);
    let stolen = eventually("an owner is shown", || Some(fleet.status_of(name)["host"].as_str()?.to_owned()));
    let said = fleet.run(&format!("host revoke {stolen} --yes --force")).ok();
    assert!(said.contains(name) && said.contains("rotate-secret"), "{said}");
    eventually("the key is taken back", || {
        (!fleet.status_of(name)["readers"].as_array()?.contains(&stolen.as_str().into())).then_some(())
    });
    set(&fleet, name, "after");
    fleet.run(&format!("tenant rotate-secret {name}")).ok();
    fleet.run(&format!("tenant backup {name} --out b")).ok();
    store(&fleet);
    fleet.stop();

    let disks = fleet.nodes().map(|it| it.disk.clone()).chain([archive.clone()]);
    let all = Vec::from_iter(disks.flat_map(|it| files(&it)));
    let heads = Vec::from_iter(all.iter().flat_map(|it| fences(it)));
    let newest = heads.iter().max_by_key(|it| it.rank()).unwrap();
    let keyring = |host: &str, posing_as: &str| {
        let mut bundle = FleetFolder::new(fleet.dir()).unwrap().node(&host.parse().unwrap()).open().unwrap();
        bundle.identity.peer.name = posing_as.into();
        bundle.keyring().unwrap()
    };
    let owner = newest.descriptor().owner.host.as_str();
    assert!(reads_the_backup(&fleet, &keyring(owner, owner).key_of(newest).unwrap()));
    let mut old_keys = 0;
    for keys in fleet.cluster.hosts.iter().map(|it| keyring(&stolen, &it.name)) {
        heads.iter().for_each(|head| drop(keys.keys_for_reading(head)));
        for sealed in all
            .iter()
            .flat_map(|file| file.windows(LOGGED_REKEY_BYTES))
            .filter(|it| it[0] == 5 && it[17] == 1)
        {
            assert!(keys.unseal_key(newest.tenant(), sealed).is_err());
        }
        assert!(keys.key_of(newest).is_err() && keys.secret_of(newest).is_err());
        if let Ok(key) = keys.keys_for_reading(newest) {
            old_keys += 1;
            assert!(!reads_the_backup(&fleet, &key));
            assert!(
                keys.unseal_secret_with(newest.tenant(), &key, &newest.descriptor().sealed_secret).is_err()
            );
        }
    }
    assert!(old_keys > 0);
}

#[test]
fn receipts_auditors_backups_and_archives_from_both_sides_of_a_rekey_go_on_working() {
    let fleet = Fleet::start(2, 1, 1);
    let (name, secret) = ("t00000", fleet.secret("t00000"));
    fleet.run("tenant auditor t00000 --out auditor.toml").ok();
    let save = |side: &str| {
        set(&fleet, name, side);
        fleet.run(&format!("tenant backup {name} --out {side}.backup")).ok();
        fleet.run(&format!("archive run --once --to {}", fleet.dir().join(side).display())).ok();
        eventually("a receipt is given", || {
            redis::cmd("KEELBOX.RECEIPT").query::<String>(&mut fleet.client(name)).ok()
        })
    };
    let early = save("before");
    assert!(fleet.run("tenant rekey t00000").ok().contains("has a new key, for host-0"));
    let late = save("after");
    fleet.run("tenant rekey t00000").ok();
    // A holder then lends the older keys.
    fs::remove_file(fleet.dir().join("authority.toml")).unwrap();
    for (side, receipt) in [("before", early), ("after", late)] {
        let audit = Ran::of(&mut keelbox(
            fleet.dir(),
            &format!("--config auditor.toml audit {name} --receipt {receipt}"),
        ))
        .ok();
        assert!(audit.contains("descends from the receipt") && audit.contains("changed the key"), "{audit}");
        let from = fleet.dir().join(side);
        let made = fleet
            .run(&format!("tenant recover {name} --from {} --as {side} --host host-1 --json", from.display()))
            .json();
        assert_eq!(get(&fleet, side, made["secret"].as_str().unwrap()), side);
    }
    for side in ["before", "after"] {
        fs::copy(fleet.dir().join(format!("{side}.backup")), fleet.dir().join("b")).unwrap();
        // A commit of the cleaner's outdates a consent.
        eventually("the backup is restored", || {
            let restore = crate::backup::authorise(&fleet, secret);
            keelbox(fleet.dir(), &restore)
                .env("KEELBOX_CONFIG", &fleet.cluster.admin_config)
                .output()
                .unwrap()
                .status
                .success()
                .then_some(())
        });
        assert_eq!(get(&fleet, name, secret), side);
    }
}
