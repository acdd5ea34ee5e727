//! Only a tenant's holders have its key, and no order fails for that while one of them or the recovery key is left.

use futures::FutureExt;
use keelbox_admin::{Code, NewTenant};
use keelbox_chain::{Head, HostName, TenantName};
use keelbox_enclave::{Error, Space};
use keelbox_seal::Boxes;
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{insist, play};

pub fn two_cells() -> Shape {
    Shape { hosts: 6, copies: 3, tenants: 1, ..Shape::default() }
}

pub fn holders(fleet: &Fleet, head: &Head) -> Vec<Site> {
    head.descriptor().holders().filter_map(|host| fleet.site_of(host)).collect()
}

pub fn strangers(fleet: &Fleet, head: &Head) -> Vec<Site> {
    fleet.hosts.iter().copied().filter(|it| !holders(fleet, head).contains(it)).collect()
}

pub fn readers(head: &Head) -> Option<Vec<HostName>> {
    Boxes::of(head.descriptor())?.readers()
}

fn has_key(fleet: &mut Fleet, site: Site, head: &Head) -> bool {
    let tenant = head.tenant();
    let asked = fleet.in_enclave(site, async move |enclave| enclave.env().keys.has_opened(tenant));
    fleet.wait(asked).flatten().unwrap()
}

pub fn move_to(fleet: &mut Fleet, site: Site) {
    let (name, host) = (fleet.names[0].clone(), fleet.host_name(site));
    let moved = fleet.administer(async move |admin| admin.move_tenant(&name, &host).await);
    fleet.wait(moved).unwrap().unwrap();
}

fn create(fleet: &mut Fleet, name: &str, site: Site) -> Head {
    let (name, host): (TenantName, _) = (name.parse().unwrap(), fleet.host_name(site));
    let made = fleet.administer(async move |admin| {
        admin.create(&name, 1 << 30, Some(&host)).await?;
        admin.head(&name).await
    });
    fleet.wait(made).unwrap().unwrap()
}

fn suspend(fleet: &mut Fleet, wanted: bool) -> Result<(), (Code, String)> {
    let name = fleet.names[0].clone();
    let order = fleet.administer(async move |admin| match wanted {
        true => admin.suspend_tenant(&name).await,
        false => admin.resume_tenant(&name).await,
    });
    fleet.wait(order).unwrap().map_err(|error| (Code::of(&error), format!("{error:#}")))
}

#[test]
fn a_holder_lends_the_key_for_a_clone_in_another_cell_and_the_builder_forgets_it() {
    play(two_cells(), |fleet, _| {
        fleet.keep_recovery_key_at_hand(false);
        let (source, head) = (fleet.names[0].clone(), fleet.head(0).unwrap());
        let builder = strangers(fleet, &head)[0];
        assert!(strangers(fleet, &head).into_iter().all(|it| !has_key(fleet, it, &head)));
        let copy: TenantName = "copy".parse().unwrap();
        let new = NewTenant::plain(&copy, 1 << 30, Some(&fleet.host_name(builder)));
        let cloning = fleet.administer(async move |admin| {
            admin
                .create_from(Some(&|| admin.contents(&source).boxed()), &mut Vec::new(), &new)
                .await
                .map(drop)
        });
        fleet.wait(cloning).unwrap().unwrap();
        let rows = fleet.in_enclave(builder, async move |enclave| {
            let session = enclave.tenant(&copy).await?.session().await?;
            Ok::<_, Error>(session.transact(|txn| txn.scan(Space::Records, b"", 9)).await?.len())
        });
        assert_eq!(fleet.wait(rows), Some(Some(Ok(1))));
        assert_eq!(readers(&fleet.head(0).unwrap()), readers(&head));
        fleet.run_for(125_000);
        assert!(!has_key(fleet, builder, &head));
    });
}

#[test]
fn with_every_holder_down_an_order_needs_the_recovery_key() {
    play(two_cells(), |fleet, host| {
        fleet.keep_recovery_key_at_hand(false);
        let head = fleet.head(0).unwrap();
        let all = holders(fleet, &head);
        fleet.world.kill(all[0]);
        suspend(fleet, true).unwrap();
        // A standby may take its place.
        fleet.run_for(10_000);
        let readers = readers(&fleet.head(0).unwrap()).unwrap();
        readers.iter().for_each(|it| fleet.world.kill(fleet.site_of(it).unwrap()));
        let (code, cause) = suspend(fleet, false).unwrap_err();
        assert!(code == Code::Unavailable && cause.contains("authority.toml"), "{cause}");
        fleet.keep_recovery_key_at_hand(true);
        suspend(fleet, false).unwrap();
        fleet.start_all();
        insist(fleet, host, Request::Put(1));
    });
}

#[test]
fn a_fence_names_every_host_that_has_held_the_tenant() {
    play(two_cells(), |fleet, host| {
        let first = fleet.head(0).unwrap();
        assert_eq!(readers(&first).unwrap().len(), 3);
        let to = strangers(fleet, &first)[0];
        move_to(fleet, to);
        assert!(fleet.run_until(|fleet| fleet.head(0).is_ok_and(|it| !holders(fleet, &it).contains(&host))));
        let last = fleet.head(0).unwrap();
        let named = readers(&last).unwrap();
        assert!(first.descriptor().holders().chain(last.descriptor().holders()).all(|it| named.contains(it)));
    });
}

#[test]
fn bundles_of_release_0_8_0_hold_any_tenant_and_their_successors_open_what_they_wrote() {
    play(two_cells(), |fleet, host| {
        let first = fleet.head(0).unwrap();
        let old = strangers(fleet, &first);
        old.iter().for_each(|it| fleet.give_bundle(*it, false));
        // A running host remembers the keys that the others have shown.
        fleet.hosts.clone().into_iter().for_each(|it| fleet.world.kill(it));
        fleet.start_all();
        insist(fleet, host, Request::Put(1));
        fleet.run_for(5000);
        assert!(!Boxes::are_in(create(fleet, "old", old[0]).descriptor()));
        move_to(fleet, old[0]);
        assert_eq!(readers(&fleet.head(0).unwrap()), None);
        assert!(fleet.run_until(|fleet| fleet.head(0).is_ok_and(|it| !holders(fleet, &it).contains(&host))));
        // The last write is then only in their logs.
        insist(fleet, old[0], Request::Put(2));
        old.iter().for_each(|it| fleet.world.kill(*it));
        old.iter().for_each(|it| fleet.give_bundle(*it, true));
        fleet.start_all();
        insist(fleet, old[0], Request::Put(3));
        fleet.run_for(5000);
        assert_eq!(readers(&create(fleet, "new", old[0])).map(|it| it.len()), Some(3));
    });
}

#[test]
fn an_only_holder_that_is_started_with_its_old_bundle_loses_nothing() {
    play(crate::one_host(), |fleet, host| {
        fleet.world.kill(host);
        fleet.give_bundle(host, false);
        fleet.restart(host);
        fleet.run_for(30_000);
        let asked = fleet.in_enclave(host, async |enclave| format!("{:?}", enclave.report()[0].reason));
        let reason = fleet.wait(asked).flatten().unwrap();
        assert!(reason.contains("keelbox init"), "{reason}");
        fleet.give_bundle(host, true);
        fleet.restart(host);
        insist(fleet, host, Request::Put(1));
    });
}

#[test]
fn a_host_that_starts_is_not_sent_the_fences_that_it_has_saved() {
    const TENANTS: usize = 200;
    let mut fleet =
        Fleet::start(1, Shape { region: Default::default(), tenants: TENANTS, ..crate::one_host() });
    let (host, fence_bytes) = (fleet.hosts[0], fleet.head(0).unwrap().fence.bytes().len());
    fleet.run_for(2000);
    fleet.world.kill(host);
    let before = fleet.world.net.bytes_sent_to(host);
    fleet.restart(host);
    assert!(fleet.run_until(|fleet| fleet.ask_owner(TENANTS - 1, &[Request::Put(0)]).is_ok()));
    fleet.run_for(3000);
    // A reading that crosses the boots gets their fences.
    let each = (fleet.world.net.bytes_sent_to(host) - before) as usize / TENANTS;
    assert!(each < 2 * fence_bytes, "{each} bytes for each tenant, whose fence has {fence_bytes}");
}
