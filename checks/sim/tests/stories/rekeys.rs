//! A new key shuts past holders out, and loses nothing whatever becomes of its fence.

use keelbox_admin::rewind::Keep;
use keelbox_chain::{Head, SegmentId};
use keelbox_machine::memory::Loss;
use keelbox_seal::{Boxes, Keyring};
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{
    insist,
    keys::{holders, move_to, readers, strangers, two_cells},
    one_host, play,
    rewound_ledger::{SAVED, copy_ledger, mirrored, put_back, segments},
};

#[track_caller]
pub fn rekey(fleet: &mut Fleet) -> Head {
    let order = fleet.rekey(0);
    fleet.wait(order).unwrap().unwrap()
}

/// Keeps the ledger's head, and gives up what the hosts have seen beyond it.
pub fn keep_the_ledgers_head(fleet: &mut Fleet) {
    let reinstated = fleet.administer(async |admin| {
        let rewind = admin.rewind(None).await.unwrap();
        let (dispute, kept) = rewind.names[0].choose(&Keep::Ledger, &[]).remove(0);
        admin.reinstate(dispute, kept.unwrap()).await.unwrap();
    });
    fleet.wait(reinstated).unwrap();
}

fn keyring(fleet: &mut Fleet, site: Site) -> Keyring {
    let keys = fleet.in_enclave(site, async |enclave| enclave.env().keys.clone());
    fleet.wait(keys).flatten().unwrap()
}

#[track_caller]
fn serve(fleet: &mut Fleet, requests: &[Request]) {
    assert!(fleet.run_until(|fleet| fleet.ask_owner(0, requests).is_ok()));
}

/// Returns once every segment that a running host has is under the newest key.
#[track_caller]
fn await_rewriting(fleet: &mut Fleet) {
    let head = fleet.head(0).unwrap();
    let key = keyring(fleet, holders(fleet, &head)[0]).key_of(&head).unwrap();
    let is_new = |name: &str| {
        let [random, generation, ..] = Vec::from_iter(name.rsplit('-'))[..] else { panic!("{name}") };
        let random = u128::from_str_radix(random, 16).unwrap().to_be_bytes();
        key.id_for(&SegmentId { generation: generation.parse().unwrap(), random }) == key.newest_id()
    };
    assert!(fleet.run_until(|fleet| {
        fleet.run_for(500);
        let mut all = segments(fleet);
        all.retain(|(site, _)| fleet.world.is_up(*site));
        !all.is_empty() && all.iter().all(|(_, path)| is_new(path.file_stem().unwrap().to_str().unwrap()))
    }));
}

#[test]
fn a_revoked_hosts_tenants_get_new_keys_by_themselves() {
    // With three hosts, no other takes its place.
    for (hosts, stolen) in [(4, 0), (4, 1), (3, 0), (3, 2)] {
        play(Shape { hosts, ..mirrored() }, |fleet, _| {
            (0..24).for_each(|record| serve(fleet, &[Request::Put(record)]));
            fleet.run_for(9000);
            let first = fleet.head(0).unwrap();
            let stolen = holders(fleet, &first)[stolen];
            let (keys, name) = (keyring(fleet, stolen), fleet.host_name(stolen));
            let host = name.clone();
            let revoked = fleet.administer(async move |admin| admin.revoke(&host, false, true, drop).await);
            fleet.wait(revoked).unwrap().unwrap();
            assert!(
                fleet.run_until(|fleet| fleet.head(0).is_ok_and(|it| it.descriptor().later_key().is_some()))
            );
            fleet.destroy(stolen);
            await_rewriting(fleet);
            fleet.run_for(10_000);
            let last = fleet.head(0).unwrap();
            assert!(keys.key_of(&first).is_ok() && keys.key_of(&last).is_err());
            assert!(!readers(&last).unwrap().contains(&name));
            assert_eq!(Boxes::rekeys_in(last.descriptor()), 1);
            let known = fleet.administer(async move |admin| admin.known_to(&name).await.unwrap().len());
            assert_eq!(fleet.wait(known), Some(1));
            // The last checks want every copy.
            fleet.shape.copies = hosts - 1;
        });
    }
}

#[test]
fn a_tenant_without_boxes_gets_them_under_load() {
    play(Shape { has_old_tenants: true, ..two_cells() }, |fleet, _| {
        let first = fleet.head(0).unwrap();
        let stranger = keyring(fleet, strangers(fleet, &first)[0]);
        fleet.start_load();
        fleet.run_for(1000);
        let last = rekey(fleet);
        assert_eq!((readers(&first), readers(&last).map(|it| it.len())), (None, Some(3)));
        assert!(stranger.key_of(&first).is_ok() && stranger.key_of(&last).is_err());
        await_rewriting(fleet);
    });
}

/// B3144.
#[test]
fn a_tenant_without_boxes_gets_them_once_any_host_is_revoked() {
    play(Shape { has_old_tenants: true, ..two_cells() }, |fleet, _| {
        fleet.run_for(9000);
        let first = fleet.head(0).unwrap();
        let stolen = strangers(fleet, &first)[0];
        let (keys, host) = (keyring(fleet, stolen), fleet.host_name(stolen));
        let revoked = fleet.administer(async move |admin| admin.revoke(&host, false, true, drop).await);
        fleet.wait(revoked).unwrap().unwrap();
        assert!(fleet.run_until(|fleet| fleet.head(0).is_ok_and(|it| keys.key_of(&it).is_err())));
        fleet.destroy(stolen);
        await_rewriting(fleet);
    });
}

#[test]
fn a_holder_that_was_down_as_its_tenant_left_and_was_rekeyed_removes_its_copy() {
    for has_old_tenants in [false, true] {
        play(Shape { has_old_tenants, ..two_cells() }, |fleet, _| {
            fleet.run_for(9000);
            let first = fleet.head(0).unwrap();
            let late = holders(fleet, &first)[2];
            fleet.world.kill(late);
            move_to(fleet, strangers(fleet, &first)[0]);
            assert!(fleet.run_until(|fleet| fleet.head(0).is_ok_and(|it| it.descriptor().former.is_empty())));
            rekey(fleet);
            rekey(fleet);
            fleet.restart(late);
            assert!(fleet.run_until(|fleet| segments(fleet).iter().all(|(site, _)| *site != late)));
            let head = fleet.head(0).unwrap();
            assert!(keyring(fleet, late).key_of(&head).is_err());
        });
    }
}

fn is_known_to(fleet: &mut Fleet, site: Site) -> bool {
    let host = fleet.host_name(site);
    let known = fleet.administer(async move |admin| admin.known_to(&host).await.unwrap());
    !fleet.wait(known).unwrap().is_empty()
}

/// B2780.
#[test]
fn a_host_that_a_rekey_has_shut_out_knows_a_tenant_until_its_secret_is_replaced() {
    for has_old_tenants in [false, true] {
        play(Shape { has_old_tenants, hosts: 9, ..two_cells() }, |fleet, _| {
            fleet.run_for(9000);
            let first = fleet.head(0).unwrap();
            let past = holders(fleet, &first)[0];
            move_to(fleet, strangers(fleet, &first)[0]);
            assert!(fleet.run_until(|fleet| fleet.head(0).is_ok_and(|it| it.descriptor().former.is_empty())));
            let last = rekey(fleet);
            assert!(!readers(&last).unwrap().contains(&fleet.host_name(past)));
            let others = strangers(fleet, &last);
            let stranger = strangers(fleet, &first).into_iter().find(|it| others.contains(it)).unwrap();
            assert!(is_known_to(fleet, past));
            assert_eq!(is_known_to(fleet, stranger), has_old_tenants);
            let name = fleet.names[0].clone();
            let rotated = fleet.administer(async move |admin| admin.rotate_secret(&name).await.unwrap());
            fleet.wait(rotated).unwrap();
            assert!(!is_known_to(fleet, past) && !is_known_to(fleet, stranger));
        });
    }
}

#[test]
fn a_holder_with_an_old_bundle_stops_a_rekey_and_is_named() {
    play(mirrored(), |fleet, _| {
        let old = fleet.hosts[2];
        fleet.give_bundle(old, false);
        // A running host remembers the key that another has shown.
        fleet.hosts.clone().into_iter().for_each(|it| fleet.world.kill(it));
        fleet.start_all();
        fleet.run_for(3000);
        let order = fleet.rekey(0);
        let cause = fleet.wait(order).unwrap().unwrap_err();
        assert!(cause.contains("host-2 has a bundle from before"), "{cause}");
        fleet.give_bundle(old, true);
        fleet.restart(old);
        fleet.run_for(3000);
        rekey(fleet);
    });
}

#[test]
fn every_key_is_kept_up_to_the_limit_and_then_an_order_is_refused() {
    play(one_host(), |fleet, host| {
        for round in 0..Boxes::MAX_REKEYS as u64 {
            rekey(fleet);
            insist(fleet, host, Request::Put(round % 24));
        }
        let order = fleet.rekey(0);
        let cause = fleet.wait(order).unwrap().unwrap_err();
        assert!(cause.contains("tenant clone"), "{cause}");
        fleet.world.cut_power(host, Loss::All);
    });
}

/// No command waits for the fence here, so only the holders' own rule saves it.
#[test]
fn a_write_under_a_new_key_outlasts_a_blackout_and_a_ledger_from_before_that_key() {
    for shape in [one_host(), mirrored()] {
        play(shape, |fleet, host| {
            fleet.run_for(SAVED);
            let (old, name) = (copy_ledger(fleet), fleet.names[0].clone());
            let rekeyed = fleet.in_enclave(host, async move |enclave| {
                let env = enclave.env().clone();
                let edit = move |head: &Head, next: &mut _| {
                    env.rekey(head, next, head.generation().number + 1).map(drop)
                };
                enclave.amend(&name, keelbox_chain::FenceKind::Boot, edit).await.map(drop)
            });
            fleet.answer(rekeyed).unwrap();
            insist(fleet, host, Request::Put(1));
            fleet.hosts.clone().into_iter().for_each(|it| fleet.world.cut_power(it, Loss::All));
            put_back(fleet, &old);
            fleet.start_all();
            fleet.run_for(SAVED);
            fleet.reinstate_all();
            assert_eq!(Boxes::rekeys_in(fleet.head(0).unwrap().descriptor()), 1);
        });
    }
}

#[test]
fn a_head_from_before_a_rekey_is_reinstated_under_a_new_key_and_with_the_newest_secret() {
    for has_old_tenants in [false, true] {
        play(Shape { has_old_tenants, ..mirrored() }, |fleet, _| {
            fleet.run_for(20_000);
            let (old, name) = (copy_ledger(fleet), fleet.names[0].clone());
            let lost = rekey(fleet);
            let rotated = fleet.administer(async move |admin| admin.rotate_secret(&name).await.unwrap());
            let secret = fleet.wait(rotated).unwrap().secret;
            put_back(fleet, &old);
            fleet.run_for(SAVED);
            keep_the_ledgers_head(fleet);
            fleet.hosts.clone().into_iter().for_each(|it| fleet.restart(it));
            serve(fleet, &[Request::Get(0)]);
            let head = fleet.head(0).unwrap();
            assert!(
                head.descriptor().later_key().is_some_and(|it| Some(it) != lost.descriptor().later_key())
            );
            assert!(keyring(fleet, holders(fleet, &head)[0]).secret_of(&head).unwrap() == secret);
        });
    }
}

#[test]
fn no_head_is_offered_the_commits_of_a_branch_whose_key_it_lacks() {
    let mut fleet = Fleet::start(0, mirrored());
    let (owner, mirrors) = (fleet.hosts[0], fleet.hosts[1..].to_vec());
    insist(&mut fleet, owner, Request::Put(0));
    fleet.run_for(20_000);
    let (old, first) = (copy_ledger(&fleet), fleet.head(0).unwrap());
    let disks = Vec::from_iter(mirrors.iter().map(|it| fleet.world.disk(*it).snapshot()));
    let lost = rekey(&mut fleet);
    insist(&mut fleet, owner, Request::Put(1));
    fleet.hosts.clone().into_iter().for_each(|it| fleet.world.kill(it));
    put_back(&mut fleet, &old);
    mirrors.iter().zip(&disks).for_each(|(it, disk)| fleet.world.disk(*it).rewind(disk, "/".as_ref()));
    fleet.start_all();
    fleet.run_for(SAVED);
    let mut beyond = |head: Head| {
        let look = fleet.in_enclave(owner, async move |enclave| enclave.env().look_beyond(head).await);
        fleet.wait(look).flatten().unwrap().unwrap()
    };
    let (before, after) = (beyond(first), beyond(lost.at_fence()));
    assert!(before.newest.is_some() && before.lines.is_empty(), "{before:?}");
    assert!(!after.lines.is_empty(), "{after:?}");
}
