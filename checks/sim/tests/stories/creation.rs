//! Bugs that the simulator found in a tenant's first moments.

use keelbox_admin::Credentials;
use keelbox_chain::FenceKind;
use keelbox_enclave::Protocol;
use keelbox_sim::{
    Fleet, Request, Shape,
    world::{Millis, Site, Task},
};

use crate::{one_host, play};

/// By then a host has read its heads twice, and will not again for most of a minute.
const SETTLED: Millis = 14_000;
const SOON: Millis = 10_000;

pub fn delete(fleet: &mut Fleet) {
    let name = fleet.names[0].clone();
    let deleted = fleet.administer(async move |admin| admin.delete(&name).await.is_ok());
    assert_eq!(fleet.wait(deleted), Some(true));
}

pub fn create(fleet: &mut Fleet, host: Site) -> Task<Result<Credentials, String>> {
    let (name, quota_bytes, host) = (fleet.names[0].clone(), fleet.shape.quota_bytes, fleet.host_name(host));
    fleet.administer(async move |admin| {
        admin.create(&name, quota_bytes, Some(&host)).await.map_err(|error| format!("{error:#}"))
    })
}

/// A new tenant's owner dies before any mirror has heard from it. Then `ask` is repeated, which is given a
/// mirror and a host with no copy, and says whether the tenant was reached.
fn orphan_is_soon_reached(ask: impl Fn(&mut Fleet, Site, Site) -> bool) {
    play(Shape { hosts: 4, copies: 3, tenants: 1, ..Shape::default() }, |fleet, host| {
        fleet.run_for(SETTLED);
        delete(fleet);
        fleet.hosts[1..].iter().for_each(|other| fleet.world.net.cut(host, *other));
        let created = create(fleet, host);
        fleet.wait(created).unwrap().unwrap();
        fleet.destroy(host);

        let mirrors = fleet.head(0).unwrap().descriptor().mirrors.clone();
        let mirror = fleet.site_of(&mirrors[0]).unwrap();
        let stranger = *fleet.hosts.iter().find(|&&site| !mirrors.contains(&fleet.host_name(site))).unwrap();
        let began = fleet.world.now();
        while !ask(fleet, mirror, stranger) && fleet.world.now() - began < SOON {
            fleet.run_for(100);
        }
        assert!(fleet.world.now() - began < SOON, "nobody has taken the tenant over");
    });
}

#[test]
fn a_client_wakes_a_mirror_that_never_heard_from_the_owner() {
    orphan_is_soon_reached(|fleet, mirror, _| fleet.ask(mirror, 0, Request::Put(0)).is_ok());
}

#[test]
fn a_relay_wakes_mirrors_that_never_heard_from_the_owner() {
    orphan_is_soon_reached(|fleet, _, stranger| {
        let name = fleet.names[0].clone();
        let routed = fleet
            .in_enclave(stranger, async move |enclave| enclave.route(&name, Protocol::Records).await.is_ok());
        fleet.wait(routed).flatten().unwrap()
    });
}

#[test]
fn a_repeated_create_wakes_mirrors_that_never_heard_from_the_owner() {
    orphan_is_soon_reached(|fleet, _, stranger| {
        let created = create(fleet, stranger);
        let is_refused = fleet.wait(created).unwrap().is_err_and(|error| error.contains("already exists"));
        is_refused && fleet.ask_owner(0, &[Request::Put(0)]).is_ok()
    });
}

#[test]
fn of_two_creators_of_one_name_only_one_is_given_it() {
    play(Shape { hosts: 2, tenants: 1, ..Shape::default() }, |fleet, host| {
        delete(fleet);
        let racing = [create(fleet, host), create(fleet, fleet.hosts[1])];
        let outcomes = racing.map(|created| fleet.wait(created).unwrap());
        assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
        let late = create(fleet, host);
        assert!(fleet.wait(late).unwrap().unwrap_err().contains("already exists"));
    });
}

#[test]
fn a_create_that_tries_again_does_not_revive_a_deleted_secret() {
    play(one_host(), |fleet, host| {
        delete(fleet);
        let office = fleet.world.sites().find(|&site| fleet.world.name(site) == "admin").unwrap();
        fleet.world.net.cut(host, office);
        let created = create(fleet, host);
        assert!(fleet.run_until(|fleet| fleet.head(0).is_ok()));
        let name = fleet.names[0].clone();
        let ended = fleet.in_enclave(host, async move |enclave| {
            let session = enclave.tenant(&name).await.unwrap().session().await.unwrap();
            enclave.amend(&name, FenceKind::Tombstone, |_, _| Ok(())).await.unwrap();
            session.secret().clone()
        });
        let ended = fleet.wait(ended).flatten().unwrap();

        fleet.world.net.reset(host);
        fleet.world.net.mend_all();
        let credentials = fleet.wait(created).unwrap().unwrap();
        assert!(fleet.head(0).is_ok());
        assert!(credentials.secret.as_str() != ended.as_str(), "the deleted tenant's secret works again");
    });
}
