//! Which head a reinstatement keeps, and which it may not.

use std::{path::Path, pin::pin, time::Duration};

use futures::FutureExt;
use keelbox_admin::rewind::Keep;
use keelbox_chain::{Era, HostName, Lineage};
use keelbox_enclave::{Error, admin::Reinstatement};
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{
    creation::delete,
    insist, one_host, play,
    rewound_ledger::{SAVED, assert_served, copy_ledger, mirrored, put_back, reinstate},
};

fn holders(fleet: &mut Fleet) -> Vec<HostName> {
    fleet.head(0).unwrap().descriptor().holders().cloned().collect()
}

fn has_files(fleet: &Fleet, host: Site) -> bool {
    !fleet.world.disk(host).files(Path::new("/disk/tenants")).is_empty()
}

/// Moves an idle tenant to the other cell, and puts back a ledger from before. Returns the hosts that it moved to.
fn lose_a_move(fleet: &mut Fleet) -> Vec<HostName> {
    fleet.run_for(20_000);
    let (old, first, version) = (copy_ledger(fleet), holders(fleet), fleet.head(0).unwrap().version());
    let (left, others): (Vec<Site>, _) =
        fleet.hosts.iter().partition(|&&it| first.contains(&fleet.host_name(it)));
    let (name, to) = (fleet.names[0].clone(), fleet.host_name(others[0]));
    let moved = fleet.administer(async move |admin| admin.move_tenant(&name, &to).await.unwrap());
    fleet.wait(moved).unwrap();
    assert!(fleet.run_until(|fleet| !left.iter().any(|&host| has_files(fleet, host))));
    assert_eq!(fleet.head(0).unwrap().version(), version);
    let moved_to = holders(fleet);
    put_back(fleet, &old);
    fleet.run_for(SAVED);
    moved_to
}

#[test]
fn the_default_keeps_a_move_that_the_ledger_has_lost() {
    play(Shape { hosts: 6, ..mirrored() }, |fleet, _| {
        let moved_to = lose_a_move(fleet);
        reinstate(fleet).unwrap();
        assert_served(fleet);
        assert_eq!(holders(fleet)[0], moved_to[0]);
    });
}

#[test]
fn a_head_from_before_a_move_gets_its_bytes_from_the_later_holders() {
    play(Shape { hosts: 6, ..mirrored() }, |fleet, _| {
        lose_a_move(fleet);
        let reinstated = fleet.administer(async |admin| {
            let rewind = admin.rewind(None).await.unwrap();
            let (dispute, kept) = rewind.names[0].choose(&Keep::Ledger, &[]).remove(0);
            admin.reinstate(dispute, kept.unwrap()).await.unwrap();
        });
        fleet.wait(reinstated).unwrap();
        assert_served(fleet);
    });
}

#[test]
fn a_rotation_does_not_take_a_reinstated_secret_for_its_own() {
    play(mirrored(), |fleet, _| {
        let (old, name) = (copy_ledger(fleet), fleet.names[0].clone());
        let rotated = fleet.administer(async move |admin| admin.rotate_secret(&name).await.unwrap());
        let lost = fleet.wait(rotated).unwrap();
        fleet.run_for(SAVED);
        put_back(fleet, &old);
        fleet.run_for(SAVED);
        let rotated = fleet.administer(async move |admin| {
            let rewind = admin.rewind(None).await.unwrap();
            let (dispute, kept) = rewind.names[0].choose(&Keep::All, &[]).remove(0);
            // It asks for the head, and then stalls.
            let mut rotation = pin!(admin.rotate_secret(&lost.name));
            assert!(rotation.as_mut().now_or_never().is_none());
            tokio::time::sleep(Duration::from_secs(1)).await;
            admin.reinstate(dispute, kept.unwrap()).await.unwrap();
            rotation.await.unwrap()
        });
        assert_ne!(fleet.wait(rotated).unwrap().secret.as_str(), lost.secret.as_str());
    });
}

#[test]
fn no_order_reinstates_a_head_that_the_chain_has_passed() {
    // With many fences in between, only the ledger's history shows it.
    for fences in [0, 6] {
        play(mirrored(), |fleet, host| {
            let (old, name) = (fleet.head(0).unwrap(), fleet.names[0].clone());
            insist(fleet, host, Request::Put(0));
            let changed = fleet.administer(async move |admin| {
                for _ in 0..fences {
                    admin.rotate_secret(&name).await.unwrap();
                }
            });
            fleet.wait(changed).unwrap();
            fleet.run_for(SAVED);
            let head = fleet.head(0).unwrap();
            let order = Reinstatement {
                kept: Lineage::of(&old),
                former: Vec::new(),
                rank: (Era(1), head.generation().number + 1),
                expected: Some(head),
                gives_up_writes: false,
                version: None,
                force: None,
            };
            let obeyed =
                fleet.in_enclave(host, async move |enclave| enclave.env().reinstate(&order, None).await);
            let answer = fleet.answer(obeyed);
            assert!(
                matches!(&answer, Err(Error::Refused(why)) if why.contains("has not lost")),
                "{answer:?}"
            );
        });
    }
}

#[test]
fn a_reinstatement_that_names_all_the_ancestors_that_fit_can_be_kept_again() {
    let mut fleet = Fleet::start(0, one_host());
    let name = fleet.names[0].clone();
    let changed = fleet.administer(async move |admin| {
        for _ in 0..130 {
            admin.set_quota(&name, 1 << 30).await.unwrap();
        }
    });
    fleet.wait(changed).unwrap();
    let old = copy_ledger(&fleet);
    delete(&mut fleet);
    for _ in 0..2 {
        fleet.run_for(SAVED);
        put_back(&mut fleet, &old);
        fleet.run_for(SAVED);
        reinstate(&mut fleet).unwrap();
        assert_eq!(fleet.head(0), Err(Error::NoSuchTenant));
    }
}
