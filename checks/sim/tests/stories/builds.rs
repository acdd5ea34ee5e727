//! A clone whose builder is lost at some moment. Only the tenant that is made in the end may have files.

use std::path::Path;

use futures::FutureExt;
use keelbox_admin::NewTenant;
use keelbox_chain::TenantName;
use keelbox_enclave::{Error, Space};
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::insist;

fn files(fleet: &Fleet, host: Site) -> Vec<String> {
    let files = fleet.world.disk(host).files(Path::new("/disk/tenants/copy"));
    files.iter().map(|it| it.display().to_string()).collect()
}

/// Has `fault` strike a clone's builder and mirror, at several moments after that mirror's first file.
fn play(fault: impl Fn(&mut Fleet, Site, Site)) {
    let mut abandoned = 0;
    for (seed, wait) in (0..).zip([0, 2, 5, 10, 20, 60]) {
        let fleet = &mut Fleet::start(seed, Shape { hosts: 3, copies: 3, tenants: 1, ..Shape::default() });
        let (hosts, source, name) = (fleet.hosts.clone(), fleet.names[0].clone(), copy());
        insist(fleet, hosts[0], Request::Put(0));
        let new = NewTenant::plain(&name, 1 << 30, Some(&fleet.host_name(hosts[0])));
        let cloning = fleet.administer(async move |admin| {
            admin.create_from(Some(&|| admin.contents(&source).boxed()), &mut Vec::new(), &new).await.is_ok()
        });
        let mirror = |fleet: &Fleet| hosts[1..].iter().copied().find(|&it| !files(fleet, it).is_empty());
        assert!(fleet.run_until(|fleet| mirror(fleet).is_some()));
        let mirror = mirror(fleet).unwrap();
        let first_file = files(fleet, mirror).remove(0);
        fleet.run_for(wait);
        fault(fleet, hosts[0], mirror);
        let is_made = fleet.wait(cloning).unwrap();
        fleet.run_for(60_000);

        let head = fleet.administer(async move |admin| admin.any_head(&name).await.unwrap());
        let head = fleet.wait(head).unwrap();
        assert!(head.is_some() || !is_made);
        let is_needed =
            |file: &String| head.as_ref().is_some_and(|it| file.contains(&it.tenant().to_string()));
        abandoned += usize::from(!is_needed(&first_file));
        for &host in &fleet.hosts {
            assert!(files(fleet, host).iter().all(is_needed), "seed {seed}: {:?}", files(fleet, host));
        }
        if let Some(head) = head {
            let owner = fleet.site_of(&head.descriptor().owner.host).unwrap();
            let rows = fleet.in_enclave(owner, async |enclave| {
                let session = enclave.tenant(&copy()).await?.session().await?;
                Ok::<_, Error>(session.transact(|txn| txn.scan(Space::Records, b"", 9)).await?.len())
            });
            assert_eq!(fleet.wait(rows), Some(Some(Ok(1))), "seed {seed}");
        }
    }
    assert!(abandoned > 0, "every fault came too late");
}

fn copy() -> TenantName {
    "copy".parse().unwrap()
}

#[test]
fn a_builder_that_never_returns_leaves_no_file_on_its_mirror() {
    play(|fleet, builder, _| fleet.destroy(builder));
}

/// B3037. Only the heads could show that the ledger has lost the clone's creation.
#[test]
fn a_mirror_keeps_a_builds_files_while_it_cannot_read_its_heads() {
    play(|fleet, builder, mirror| {
        let (disk, before) = (fleet.world.disk(mirror).clone(), files(fleet, mirror));
        fleet.destroy(builder);
        fleet.world.kill(mirror);
        disk.spoil(Path::new("/disk/heads"), 0..1).unwrap();
        fleet.restart(mirror);
        fleet.run_for(40_000);
        let after = files(fleet, mirror);
        assert!(before.iter().filter(|it| it.ends_with(".seg")).all(|it| after.contains(it)), "{after:?}");
        fleet.world.kill(mirror);
        disk.machine().disk.remove(Path::new("/disk/heads.unread")).unwrap();
        fleet.restart(mirror);
    });
}

#[test]
fn a_builder_that_is_killed_twice_leaves_no_file_on_a_mirror_that_returns_later() {
    play(|fleet, builder, mirror| {
        fleet.world.kill(mirror);
        fleet.restart(builder);
        fleet.run_for(5);
        fleet.restart(builder);
        fleet.run_for(40_000);
        fleet.restart(mirror);
    });
}

#[test]
fn a_builder_that_was_taken_for_dead_creates_no_tenant_without_its_files() {
    play(|fleet, builder, _| {
        fleet.world.pause(builder);
        fleet.run_for(25_000);
        fleet.world.resume(builder, false);
    });
}
