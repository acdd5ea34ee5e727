//! The scrub gets round a whole tenant, however often its passes are interrupted.

use std::{path::PathBuf, sync::Arc, time::Duration};

use keelbox_chain::{FenceKind, TenantName};
use keelbox_enclave::{Error, Limits, Space};
use keelbox_sim::{Fleet, Shape, world::Site};

struct Large {
    fleet: Fleet,
    name: TenantName,
}

/// A flipped bit, and the file as it should be.
struct Damage(Site, PathBuf, Arc<Vec<u8>>);

impl Large {
    /// A cell, of whose hosts the first owns a tenant of so many MiB.
    fn start(copies: usize, mebibytes: u64, limits: Limits) -> Self {
        let shape = Shape {
            hosts: copies,
            tenants: 0,
            copies,
            region: Default::default(),
            limits,
            ..Shape::default()
        };
        let mut fleet = Fleet::start(0, shape);
        let name: TenantName = "large".parse().unwrap();
        let (created, on) = (name.clone(), fleet.host_name(fleet.hosts[0]));
        let created = fleet.administer(async move |admin| admin.create(&created, 1 << 30, Some(&on)).await);
        fleet.wait(created).unwrap().unwrap();
        let mut large = Self { fleet, name };
        large.boot_and_write(mebibytes);
        large.fleet.run_for(20_000);
        large
    }

    fn boot_and_write(&mut self, mebibytes: u64) {
        let name = self.name.clone();
        let booted = self.fleet.in_enclave(self.fleet.hosts[0], async move |enclave| {
            enclave.amend(&name, FenceKind::Boot, |_, _| Ok(())).await?;
            for number in 0..mebibytes {
                let put = move |txn: &mut keelbox_enclave::Txn| {
                    txn.put(Space::Records, &number.to_be_bytes(), vec![7; 1 << 20].into())
                };
                enclave.tenant(&name).await?.session().await?.transact(put).await?;
            }
            Ok::<_, Error>(())
        });
        assert_eq!(self.fleet.wait(booted), Some(Some(Ok(()))));
    }

    fn restart(&mut self, hosts: &[Site]) {
        hosts.iter().for_each(|&host| self.fleet.world.kill(host));
        hosts.iter().for_each(|&host| self.fleet.restart(host));
    }

    /// Damages the first or the last large value, in the order in which the scrub reads.
    fn damage(&self, host: Site, is_last: bool) -> Damage {
        let disk = self.fleet.world.disk(host);
        let files = disk.snapshot().0.into_iter().filter_map(|(path, bytes)| Some((path, bytes?)));
        let mut large =
            files.filter(|(path, bytes)| path.starts_with("/disk/tenants") && bytes.len() > 1 << 20);
        let (path, good) = if is_last { large.next_back() } else { large.next() }.unwrap();
        let place = if is_last { good.len() - (1 << 19) } else { 1 << 19 };
        disk.tamper(&path, |bytes| bytes[place] ^= 1).unwrap();
        Damage(host, path, good)
    }

    fn is_healed(&self, Damage(host, path, good): &Damage) -> bool {
        self.fleet.world.disk(*host).snapshot().0[path].as_ref() == Some(good)
    }

    /// Whether damage at the end of a host's copy is healed, though both hosts restart every `millis`.
    fn heals_between_restarts(&mut self, host: usize, millis: u64) -> bool {
        let hosts = self.fleet.hosts.clone();
        self.restart(&hosts);
        self.fleet.run_for(5000);
        let damage = self.damage(hosts[host], true);
        (0..4).any(|_| {
            self.restart(&hosts);
            self.fleet.run_for(millis);
            self.is_healed(&damage)
        })
    }
}

#[test]
fn the_scrub_gets_to_the_end_of_a_tenant_that_boots_more_often_than_a_pass_takes() {
    let mut large =
        Large::start(3, 12, Limits { scrub_period: Duration::from_secs(60), ..Shape::default().limits });
    large.boot_and_write(0);
    let damage = large.damage(large.fleet.hosts[0], true);
    assert!((0..20).any(|_| {
        large.fleet.run_for(3500);
        large.boot_and_write(0);
        large.is_healed(&damage)
    }));
}

#[test]
fn an_owners_scrub_goes_on_after_a_restart() {
    assert!(Large::start(2, 12, Limits::default()).heals_between_restarts(0, 80_000));
}

#[test]
fn a_mirrors_scrub_goes_on_after_a_restart() {
    assert!(Large::start(2, 80, Limits::default()).heals_between_restarts(1, 80_000));
}

#[test]
fn a_pass_that_an_earlier_generation_began_is_followed_by_no_rest() {
    let mut large = Large::start(2, 12, Limits::default());
    large.fleet.run_for(70_000);
    let damage = large.damage(large.fleet.hosts[0], false);
    large.boot_and_write(0);
    large.fleet.run_for(150_000);
    assert!(large.is_healed(&damage));
}
