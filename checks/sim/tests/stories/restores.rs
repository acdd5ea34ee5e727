//! Restores. They give up acknowledged writes, so these stories check the records themselves, and not the history.

use std::{io::Cursor, path::Path, time::Duration};

use futures::{FutureExt, StreamExt};
use keelbox_admin::{Contents, backup::Backup};
use keelbox_chain::{Digest, FenceKind};
use keelbox_enclave::{Error, Space};
use keelbox_machine::memory::Faults;
use keelbox_sim::{
    Fleet, Request, Shape,
    world::{Site, Task},
};
use tokio::{io::AsyncReadExt, time::sleep};

use crate::{
    SCHEDULES, deafen, gag, insist, one_host,
    rekeys::{keep_the_ledgers_head, rekey},
    rewound_ledger::{SAVED, TIDIED, copy_ledger, put_back},
};

/// A backup that has record 0 and lacks record 1, and the tenant's consent to go back to it.
struct Consent {
    backup: Vec<u8>,
    authorisation: Digest,
}

fn back_up(fleet: &mut Fleet) -> Consent {
    let (host, name) = (fleet.hosts[0], fleet.names[0].clone());
    insist(fleet, host, Request::Put(0));
    let backed_up = fleet.administer(async move |admin| {
        let (file, mut reader) = tokio::io::duplex(16 << 20);
        let head = admin.back_up(&name, Box::new(file), |_, _| ()).await.unwrap();
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).await.unwrap();
        (admin.credentials(std::slice::from_ref(&head)).await.unwrap().remove(0).secret, head, bytes)
    });
    let (secret, head, backup) = fleet.wait(backed_up).unwrap();
    insist(fleet, host, Request::Put(1));
    // An idle tenant anchors a last checkpoint, which would outdate the authorisation.
    fleet.run_for(3000);
    let request = fleet.administer(async move |admin| admin.restore_request(&head).await.unwrap());
    Consent { backup, authorisation: fleet.wait(request).unwrap().0.token(&secret) }
}

/// The task says whether an earlier call had done it.
fn restore(fleet: &mut Fleet, consent: &Consent, on: Option<Site>) -> Task<Result<bool, String>> {
    let (file, authorisation) = (Box::new(Cursor::new(consent.backup.clone())), consent.authorisation);
    let host = on.map(|on| fleet.host_name(on));
    fleet.administer(async move |admin| {
        let restored = admin.restore(Backup::open(file).await.unwrap(), authorisation, host.as_ref(), |_| ());
        restored.await.map(|restored| restored.earlier).map_err(|error| format!("{error:#}"))
    })
}

/// The records' keys, once some host takes writes again.
#[track_caller]
fn keys(fleet: &mut Fleet) -> Vec<String> {
    let mut last = Ok(());
    let is_served = fleet.run_until(|fleet| {
        fleet.run_for(100);
        last = fleet.ask_owner(0, &[Request::Put(2)]);
        last.is_ok()
    });
    assert!(is_served, "{last:?}");
    let head = fleet.head(0).unwrap();
    keys_on(fleet, fleet.site_of(&head.descriptor().owner.host).unwrap())
}

/// The records' keys, at the first try.
#[track_caller]
fn keys_on(fleet: &mut Fleet, owner: Site) -> Vec<String> {
    let name = fleet.names[0].clone();
    let keys = fleet.in_enclave(owner, async move |enclave| {
        let session = enclave.tenant(&name).await?.session().await?;
        let rows = session.transact(|txn| txn.scan(Space::Records, b"", 9)).await?;
        Ok::<Vec<_>, Error>(rows.iter().map(|(key, _)| String::from_utf8_lossy(key).into_owned()).collect())
    });
    fleet.wait(keys).flatten().unwrap().unwrap()
}

fn mirrored(hosts: usize) -> Shape {
    Shape { hosts, copies: 3, tenants: 1, ..Shape::default() }
}

fn segments(fleet: &Fleet, host: Site) -> usize {
    fleet.world.disk(host).files(Path::new("/disk/tenants")).len()
}

/// Destroys every host that has a copy, and returns the others.
fn lose_every_copy(fleet: &mut Fleet) -> Vec<Site> {
    for holder in fleet.head(0).unwrap().descriptor().holders() {
        fleet.destroy(fleet.site_of(holder).unwrap());
    }
    fleet.hosts.clone()
}

#[test]
fn a_retried_restore_does_not_erase_later_writes() {
    let mut fleet = Fleet::start(0, one_host());
    let (host, consent) = (fleet.hosts[0], back_up(&mut fleet));
    let first = restore(&mut fleet, &consent, None);
    assert_eq!(fleet.wait(first), Some(Ok(false)));
    insist(&mut fleet, host, Request::Put(3));
    let again = restore(&mut fleet, &consent, None);
    assert_eq!(fleet.wait(again), Some(Ok(true)));
    assert_eq!(keys_on(&mut fleet, host), ["record 0", "record 3"]);
}

#[test]
fn a_recovery_that_breaks_off_leaves_no_file_though_its_last_chunks_are_still_being_stored() {
    let mut fleet = Fleet::start(0, one_host());
    let host = fleet.hosts[0];
    insist(&mut fleet, host, Request::Put(0));
    fleet.world.set_disk_delay(host, 400);
    for _ in 0..12 {
        let name = fleet.names[0].clone();
        let recovery = fleet.administer(async move |admin| {
            let (admin, name) = (&admin, &name);
            let damaged = move || async move {
                let contents = admin.contents(name).await?;
                let damage = sleep(Duration::from_millis(10)).map(|()| Err(anyhow::anyhow!("it is damaged")));
                Ok(Contents { chunks: contents.chunks.chain(damage.into_stream()).boxed(), ..contents })
            };
            let new = keelbox_admin::NewTenant::plain(&"new".parse().unwrap(), 1 << 30, None);
            let made = admin.create_from(Some(&|| damaged().boxed()), &mut Vec::new(), &new).await;
            format!("{:#}", made.map(drop).unwrap_err())
        });
        let error = fleet.wait(recovery).unwrap();
        assert!(error.contains("it is damaged"), "{error}");
        fleet.run_for(2000);
        assert_eq!(fleet.world.disk(host).files(Path::new("/disk/recovering")), [""; 0].map(Path::new));
    }
}

#[test]
fn a_host_that_reaches_no_other_restores_nothing_so_losing_it_refuses_nobody() {
    for seed in 0..SCHEDULES {
        let mut fleet = Fleet::start(seed, mirrored(3));
        let (hosts, consent) = (fleet.hosts.clone(), back_up(&mut fleet));
        hosts[1..].iter().for_each(|&other| fleet.world.net.cut(hosts[0], other));
        let restored = restore(&mut fleet, &consent, Some(hosts[0]));
        fleet.run_for(5000);
        fleet.destroy(hosts[0]);
        assert_eq!(keys(&mut fleet), ["record 0", "record 1", "record 2"]);
        let error = fleet.wait(restored).unwrap().unwrap_err();
        assert!(error.contains("too few copies"), "{error}");
    }
}

#[test]
fn a_restore_outlives_its_host_from_the_moment_of_its_fence() {
    for (seed, has_mirrors) in (0..SCHEDULES).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut fleet = Fleet::start(seed, mirrored(6));
        let consent = back_up(&mut fleet);
        let hosts = if has_mirrors { fleet.hosts.clone() } else { lose_every_copy(&mut fleet) };
        let elsewhere = |fleet: &Fleet| hosts[1..].iter().map(|&host| segments(fleet, host)).sum::<usize>();
        let before = elsewhere(&fleet);
        let _restored = restore(&mut fleet, &consent, Some(hosts[0]));
        // The host never hears that its fence has landed, so it ships nothing afterwards.
        assert!(fleet.run_until(|fleet| elsewhere(fleet) > before));
        deafen(&mut fleet, hosts[0]);
        let kind = FenceKind::Restore { authorisation: consent.authorisation };
        assert!(fleet.run_until(|fleet| fleet.head(0).unwrap().fence.fence().unwrap().kind == kind));
        fleet.destroy(hosts[0]);
        if !has_mirrors {
            // A new mirror learns of the tenant when it next reads the ledger.
            hosts[1..].iter().for_each(|&host| fleet.restart(host));
        }
        assert_eq!(keys(&mut fleet), ["record 0", "record 2"], "seed {seed}, mirrors: {has_mirrors}");
    }
}

#[test]
fn a_look_for_leftovers_spares_what_a_restore_has_stored_ahead_of_its_fence() {
    let mut fleet = Fleet::start(0, mirrored(5));
    let consent = back_up(&mut fleet);
    let [host, spare] = lose_every_copy(&mut fleet)[..] else { panic!("two hosts have no copy") };
    let _restored = restore(&mut fleet, &consent, Some(host));
    assert!(fleet.run_until(|fleet| segments(fleet, spare) > 0));
    gag(&mut fleet, host);
    fleet.run_for(1000);
    let stored = segments(&fleet, spare);
    fleet.restart(spare);
    fleet.run_for(20_000);
    assert_eq!(segments(&fleet, spare), stored);
}

#[test]
fn one_failed_sync_on_the_only_mirror_does_not_block_a_refused_tenants_restore() {
    for seed in 0..SCHEDULES {
        let mut fleet = Fleet::start(seed, Shape { copies: 2, ..mirrored(2) });
        let (hosts, consent) = (fleet.hosts.clone(), back_up(&mut fleet));
        for &host in &hosts {
            let disk = fleet.world.disk(host);
            for file in disk.files(Path::new("/disk")) {
                disk.tamper(&file, Vec::clear).unwrap();
            }
        }
        hosts.iter().for_each(|&host| fleet.restart(host));
        fleet.run_for(30_000);
        assert!(matches!(fleet.ask(hosts[0], 0, Request::Put(2)), Err(Error::Refused(_))));

        fleet.world.disk(hosts[1]).set_faults(Faults { sync: 1.0, ..Faults::default() });
        let failed = restore(&mut fleet, &consent, None);
        assert!(fleet.wait(failed).unwrap().unwrap_err().contains("too few copies"));
        fleet.world.disk(hosts[1]).set_faults(Faults::default());
        let again = restore(&mut fleet, &consent, None);
        assert_eq!(fleet.wait(again), Some(Ok(false)), "seed {seed}");
        assert_eq!(keys(&mut fleet), ["record 0", "record 2"]);
    }
}

#[test]
fn a_restore_does_not_count_a_mirror_that_has_lost_what_it_was_sent() {
    for seed in 0..SCHEDULES {
        let mut fleet = Fleet::start(seed, mirrored(3));
        let (hosts, consent) = (fleet.hosts.clone(), back_up(&mut fleet));
        let mirror = fleet.head(0).unwrap().descriptor().mirrors[0].clone();
        let disk = fleet.world.disk(fleet.site_of(&mirror).unwrap()).clone();
        let before = disk.files(Path::new("/disk/tenants"));
        let _restored = restore(&mut fleet, &consent, Some(hosts[0]));
        assert!(fleet.run_until(|_| disk.files(Path::new("/disk/tenants")).len() > before.len()));
        // The host never hears that its fence has landed, so it ships nothing afterwards.
        deafen(&mut fleet, hosts[0]);
        let kind = FenceKind::Restore { authorisation: consent.authorisation };
        assert!(fleet.run_until(|fleet| {
            for file in disk.files(Path::new("/disk/tenants")).iter().filter(|file| !before.contains(file)) {
                disk.tamper(file, Vec::clear).unwrap();
            }
            fleet.head(0).unwrap().fence.fence().unwrap().kind == kind
        }));
        fleet.destroy(hosts[0]);
        assert_eq!(keys(&mut fleet), ["record 0", "record 2"], "seed {seed}");
    }
}

#[test]
fn a_restore_that_a_mirror_fails_leaves_no_file_there_though_other_pieces_are_still_being_stored() {
    for seed in 0..3 * SCHEDULES {
        let region = keelbox_region::Config::default();
        let mut fleet = Fleet::start(seed, Shape { copies: 2, region, ..mirrored(2) });
        let (owner, mirror, name) = (fleet.hosts[0], fleet.hosts[1], fleet.names[0].clone());
        insist(&mut fleet, owner, Request::Put(0));
        let filled = fleet.in_enclave(owner, async move |enclave| {
            let session = enclave.tenant(&name).await?.session().await?;
            for key in 0..8 {
                session.transact(move |txn| txn.put(Space::Records, &[key], vec![7; 1 << 20].into())).await?;
            }
            Ok::<_, Error>(())
        });
        assert_eq!(fleet.wait(filled), Some(Some(Ok(()))));
        let (consent, disk) = (back_up(&mut fleet), fleet.world.disk(mirror).clone());
        fleet.world.set_disk_delay(mirror, 400);
        let files = || disk.files(Path::new("/disk/tenants"));
        let before = files();
        let added = || files().iter().filter(|file| !before.contains(file)).count();
        let failed = restore(&mut fleet, &consent, Some(owner));
        assert!(fleet.run_until(|_| added() > 0));
        disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
        let error = fleet.wait(failed).unwrap().unwrap_err();
        assert!(error.contains("could not store"), "{error}");
        fleet.run_for(2000);
        assert_eq!(added(), 0, "seed {seed}");
    }
}

#[test]
fn a_backup_restores_though_a_reinstatement_has_given_its_key_up() {
    let mut fleet = Fleet::start(0, mirrored(3));
    fleet.run_for(SAVED);
    let old = copy_ledger(&fleet);
    rekey(&mut fleet);
    let backup = back_up(&mut fleet).backup;
    put_back(&mut fleet, &old);
    fleet.run_for(SAVED);
    keep_the_ledgers_head(&mut fleet);
    assert_eq!(keys(&mut fleet).len(), 1);
    fleet.run_for(TIDIED);
    fleet.hosts.clone().into_iter().for_each(|host| fleet.restart(host));
    fleet.run_for(TIDIED);
    let file = Box::new(Cursor::new(backup.clone()));
    let consent = fleet.administer(async move |admin| {
        let saved = Backup::open(file).await.unwrap().head().clone();
        let head = admin.head(&saved.descriptor().name).await.unwrap();
        let secret = admin.credentials(&[head]).await.unwrap().remove(0).secret;
        admin.restore_request(&saved).await.unwrap().0.token(&secret)
    });
    let consent = Consent { backup, authorisation: fleet.wait(consent).unwrap() };
    let restoring = restore(&mut fleet, &consent, None);
    assert_eq!(fleet.wait(restoring), Some(Ok(false)));
    fleet.hosts.clone().into_iter().for_each(|host| fleet.restart(host));
    assert_eq!(keys(&mut fleet).len(), 2);
}
