//! The ledger loses its disks with anchors that no host remembers, and is forced to go on.

use std::{path::Path, time::Duration};

use keelbox_admin::{
    audit::{Findings, Standing},
    rewind::{AWAITS_HOLDERS, Keep, Obstacle, TailKind},
};
use keelbox_chain::{Departure, Era, HostName, Lineage, Record};
use keelbox_enclave::{Error, LEDGER_WENT_BACK, Protocol, Route, admin::Reinstatement};
use keelbox_machine::memory::{Loss, Snapshot};
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{
    deafen, gag, generation, insist, play,
    rewound_ledger::{SAVED, TIDIED, assert_served, copy_ledger, mirrored, reinstate, segments},
};

/// No checkpoint or cleaning comes between the commits.
pub fn quiet() -> Shape {
    let mut shape = Shape { region: Default::default(), ..mirrored() };
    shape.limits.idle = Duration::from_secs(600);
    shape
}

/// What the one replica that is left will have, and what the hosts will remember.
pub struct Past {
    pub ledger: Snapshot,
    hosts: Vec<Snapshot>,
}

pub fn settle(fleet: &mut Fleet) -> Past {
    fleet.run_for(SAVED + 3000);
    let hosts = fleet.hosts.iter().map(|&host| fleet.world.disk(host).snapshot()).collect();
    Past { ledger: copy_ledger(fleet).remove(0), hosts }
}

pub fn lose_the_ledger(fleet: &mut Fleet, left: &Snapshot) {
    fleet.exposed.extend(fleet.names.clone());
    for (member, replica) in fleet.replicas.clone().into_iter().enumerate() {
        fleet.world.kill(replica);
        let disk = if member == 0 { left } else { &Snapshot::default() };
        fleet.world.disk(replica).rewind(disk, Path::new("/disk/group-0"));
        fleet.restart(replica);
    }
    fleet.force_the_ledger();
}

/// The hosts stay down.
fn cut_power_and_forget(fleet: &mut Fleet, past: &Past) {
    for (host, then) in fleet.hosts.clone().into_iter().zip(&past.hosts) {
        fleet.world.cut_power(host, Loss::All);
        fleet.world.disk(host).rewind(then, Path::new("/disk/heads"));
    }
}

fn receipt(fleet: &mut Fleet, owner: Site) -> Record {
    let name = fleet.names[0].clone();
    let receipt = fleet.in_enclave(owner, async move |enclave| {
        enclave.tenant(&name).await?.session().await?.receipt().await
    });
    fleet.wait(receipt).flatten().unwrap().unwrap().last
}

fn audit(fleet: &mut Fleet, receipt: Record) -> Findings {
    let name = fleet.names[0].clone();
    let findings = fleet.administer(async move |admin| admin.audit(&name, Some(receipt), |_| ()).await);
    fleet.wait(findings).unwrap().unwrap()
}

/// Reinstates by the operator's choice: the tail of that `kind`, or else the default without the hosts that are `gone`.
fn choose(fleet: &mut Fleet, kind: Option<TailKind>, gone: Vec<HostName>) {
    let chosen = fleet.administer(async move |admin| {
        let disputed = admin.rewind(None).await.unwrap().names.remove(0);
        let tail = disputed.tenants[0].tails.iter().find(|tail| Some(tail.kind) == kind);
        assert_eq!(tail.map(|it| it.kind), kind);
        let keep = tail.map_or(Keep::All, |tail| Keep::Head(tail.hash().to_string()));
        let (dispute, kept) = disputed.choose(&keep, &gone).remove(0);
        admin.reinstate(dispute, kept.unwrap()).await.unwrap();
    });
    fleet.wait(chosen).unwrap();
}

#[test]
fn a_tenant_with_commits_past_the_head_is_refused_and_untouched_until_they_are_reinstated() {
    for is_whole in [false, true] {
        play(quiet(), |fleet, host| {
            let (past, earlier) = (settle(fleet), receipt(fleet, host));
            [0, 1].into_iter().for_each(|record| insist(fleet, host, Request::Put(record)));
            let later = receipt(fleet, host);
            cut_power_and_forget(fleet, &past);
            lose_the_ledger(fleet, &if is_whole { Snapshot::default() } else { past.ledger });
            let (head, before) = (fleet.head(0), segments(fleet));
            fleet.start_all();
            fleet.run_for(TIDIED);
            let answer = fleet.ask(host, 0, Request::Get(1));
            assert!(
                matches!(&answer, Err(Error::Refused(why)) if why.contains(LEDGER_WENT_BACK)),
                "{answer:?}"
            );
            let name = fleet.names[0].clone();
            let rotated = fleet.administer(async move |admin| admin.rotate_secret(&name).await.map(drop));
            assert!(fleet.wait(rotated).unwrap().is_err(), "that fence would cut the commits off");
            assert_eq!(fleet.head(0), head);
            assert!(before.iter().all(|segment| segments(fleet).contains(segment)));

            reinstate(fleet).unwrap();
            assert_served(fleet);
            for receipt in [earlier.clone(), later] {
                let found = audit(fleet, receipt);
                let departure = Departure { from: earlier.version().number, is_unbroken: true };
                assert_eq!((found.receipt, found.forcings.len()), (Some(Standing::Descends), 1));
                assert_eq!(
                    (found.reinstatements[0].departure, found.restores),
                    (Some(departure), Vec::new())
                );
            }
        });
    }
}

/// B1502
#[test]
fn a_receipt_is_not_called_given_up_when_the_reinstatement_that_kept_it_is_lost() {
    play(quiet(), |fleet, host| {
        let past = settle(fleet);
        [0, 1].into_iter().for_each(|record| insist(fleet, host, Request::Put(record)));
        let kept = receipt(fleet, host);
        cut_power_and_forget(fleet, &past);
        for standing in [Standing::Descends, Standing::Unprovable] {
            lose_the_ledger(fleet, &past.ledger);
            fleet.start_all();
            fleet.run_for(TIDIED);
            reinstate(fleet).unwrap();
            assert_served(fleet);
            assert_eq!(audit(fleet, kept.clone()).receipt, Some(standing));
        }
    });
}

#[test]
fn a_tenant_waits_for_every_holder_unless_the_operator_goes_on_without_one() {
    play(quiet(), |fleet, host| {
        let (past, gone) = (settle(fleet), fleet.hosts[2]);
        cut_power_and_forget(fleet, &past);
        lose_the_ledger(fleet, &past.ledger);
        let (first, gone_name) = (generation(fleet), fleet.host_name(gone));
        fleet.destroy(gone);
        fleet.start_all();
        fleet.run_for(TIDIED);
        let answer = fleet.ask(host, 0, Request::Get(0));
        assert!(matches!(&answer, Err(Error::TryAgain(why)) if why.contains(AWAITS_HOLDERS)), "{answer:?}");
        assert_eq!(generation(fleet), first);
        assert_eq!(reinstate(fleet), Err(Obstacle::Silent(vec![gone_name.clone()])));
        choose(fleet, None, vec![gone_name]);
        assert_served(fleet);
    });
}

#[test]
fn an_idle_tenant_that_lost_nothing_is_checked_at_once_and_so_can_fail_over_later() {
    play(quiet(), |fleet, host| {
        let (past, first) = (settle(fleet), generation(fleet));
        lose_the_ledger(fleet, &past.ledger);
        fleet.run_for(SAVED);
        assert!(generation(fleet) > first);
        fleet.destroy(host);
        assert_served(fleet);
        assert_eq!(fleet.head(0).unwrap().era(), Era(0));
    });
}

#[test]
fn the_longer_tail_of_a_fenced_owner_is_not_kept() {
    play(quiet(), |fleet, host| {
        settle(fleet);
        let others: Vec<_> = fleet.sites().into_iter().filter(|&site| site != host).collect();
        others.iter().for_each(|&other| fleet.world.net.cut(host, other));
        for record in 2..8 {
            fleet.send(host, 0, Request::Put(record));
            fleet.run_for(30);
        }
        fleet.world.cut_power(host, Loss::All);
        fleet.world.net.mend_all();
        assert!(fleet.run_until(|fleet| fleet.ask_owner(0, &[Request::Get(0)]).is_ok()));
        let past = settle(fleet);
        fleet.ask_owner(0, &[Request::Put(1)]).unwrap();
        cut_power_and_forget(fleet, &past);
        lose_the_ledger(fleet, &Snapshot::default());
        fleet.start_all();
        fleet.run_for(SAVED);
        reinstate(fleet).unwrap();
        assert_served(fleet);
    });
}

#[test]
fn the_commits_of_a_generation_that_nobody_remembers_are_the_operators_to_choose() {
    play(quiet(), |fleet, host| {
        let past = settle(fleet);
        fleet.restart(host);
        assert!(fleet.run_until(|fleet| fleet.ask_owner(0, &[Request::Put(1)]).is_ok()));
        cut_power_and_forget(fleet, &past);
        lose_the_ledger(fleet, &past.ledger);
        fleet.start_all();
        fleet.run_for(SAVED);
        assert_eq!(reinstate(fleet), Err(Obstacle::Tangled));
        choose(fleet, Some(TailKind::Unproved), Vec::new());
        assert_served(fleet);
    });
}

/// The holders that the ledger names have no trace of the write, and lose power less than a second after the move began.
#[test]
fn a_write_just_after_a_move_to_other_holders_altogether_is_kept() {
    for owner_forgets in [false, true] {
        // A host syncs its first file of heads at once, so each needs a tenant before.
        play(Shape { hosts: 6, tenants: 6, ..quiet() }, |fleet, _| {
            fleet.run_for(TIDIED);
            let holders = |fleet: &mut Fleet| {
                let head = fleet.head(0).unwrap();
                Vec::from_iter(head.descriptor().holders().filter_map(|it| fleet.site_of(it)))
            };
            let (past, former) = (settle(fleet), holders(fleet));
            let target = *fleet.hosts.iter().find(|it| !former.contains(it)).unwrap();
            let (name, to) = (fleet.names[0].clone(), fleet.host_name(target));
            let moved = fleet.administer(async move |admin| admin.move_tenant(&name, &to).await.unwrap());
            fleet.wait(moved).unwrap();
            assert!(fleet.run_until(|fleet| holders(fleet).iter().all(|it| !former.contains(it))));
            insist(fleet, target, Request::Put(0));
            fleet.hosts.clone().into_iter().for_each(|host| fleet.world.cut_power(host, Loss::All));
            if owner_forgets {
                fleet.world.disk(former[0]).rewind(&Snapshot::default(), Path::new("/disk/heads"));
            }
            lose_the_ledger(fleet, &past.ledger);
            // The history's check would find any of these reads to be stale.
            former.iter().for_each(|&holder| fleet.restart(holder));
            for _ in 0..100 {
                fleet.send(former[0], 0, Request::Get(0));
                fleet.run_for(10);
            }
            fleet.start_all();
            fleet.run_for(SAVED);
            let answer = fleet.ask_owner(0, &[Request::Get(0)]);
            assert!(
                matches!(&answer, Err(Error::Refused(why)) if why.contains(LEDGER_WENT_BACK)),
                "{answer:?}"
            );
            fleet.reinstate_all();
            assert_served(fleet);
        });
    }
}

#[test]
fn no_write_rests_on_a_move_that_the_mirrors_cannot_remember() {
    play(Shape { hosts: 6, tenants: 6, ..quiet() }, |fleet, _| {
        fleet.run_for(TIDIED);
        let hosts = fleet.hosts.clone();
        let block = |host| {
            let run = fleet.in_enclave(host, async |enclave| enclave.env().me.run);
            let fresh = format!("/disk/heads.new.{}", fleet.wait(run).flatten().unwrap());
            let disk = fleet.world.disk(host).machine().disk;
            disk.remove(Path::new("/disk/heads")).unwrap();
            disk.create_dir(Path::new(&fresh)).unwrap();
            (disk, fresh)
        };
        let disks = Vec::from_iter(hosts.into_iter().map(block));
        let (head, name) = (fleet.head(0).unwrap(), fleet.names[0].clone());
        let mut names = fleet.hosts.iter().map(|&host| fleet.host_name(host));
        let to = names.find(|name| head.descriptor().holders().all(|holder| holder != name)).unwrap();
        let _moved = fleet.administer(async move |admin| admin.move_tenant(&name, &to).await.is_ok());
        fleet.run_for(SAVED);
        assert!(generation(fleet) > head.generation().number);
        assert!(fleet.ask_owner(0, &[Request::Put(0)]).is_err());
        disks.iter().for_each(|(disk, fresh)| disk.remove_dir(Path::new(fresh)).unwrap());
        assert_served(fleet);
    });
}

/// The ledger publishes a rider, whose commit is held back from the mirrors until they have denied having it.
fn hold_a_rider_back(fleet: &mut Fleet, loses_the_ledger: bool, restarts_mirrors: bool) -> Result<(), Error> {
    let (past, head, hosts) = (settle(fleet), fleet.head(0).unwrap(), fleet.hosts.clone());
    let (owner, mirrors) = (hosts[0], &hosts[1..]);
    mirrors.iter().for_each(|&mirror| fleet.world.net.cut(owner, mirror));
    let write = fleet.send(owner, 0, Request::Put(1));
    fleet.run_for(30);
    hosts.iter().for_each(|&host| fleet.world.pause(host));
    assert!(fleet.head(0).unwrap().version().number > head.version().number, "the write has ridden");
    if loses_the_ledger {
        hosts.iter().for_each(|&host| gag(fleet, host));
        lose_the_ledger(fleet, &past.ledger);
    }
    for &mirror in mirrors {
        fleet.world.resume(mirror, false);
        let head = head.clone();
        let look = fleet.in_enclave(mirror, async move |enclave| enclave.env().look_beyond(head).await);
        assert_eq!(fleet.wait(look).flatten().unwrap().unwrap().newest, None);
        if restarts_mirrors {
            fleet.restart(mirror);
        }
    }
    fleet.world.resume(owner, false);
    mirrors.iter().for_each(|&mirror| fleet.world.net.mend(owner, mirror));
    fleet.answer(write)
}

#[test]
fn an_owner_that_was_paused_across_the_loss_acknowledges_no_write_that_its_mirrors_have_denied() {
    for restarts_mirrors in [false, true] {
        play(quiet(), |fleet, _| {
            let answer = hold_a_rider_back(fleet, true, restarts_mirrors);
            assert!(matches!(answer, Err(Error::Unknown(_))), "{answer:?}");
            fleet.world.net.mend_all();
            fleet.reinstate_all();
            assert_served(fleet);
        });
    }
}

#[test]
fn a_mirror_that_attaches_again_counts_for_a_rider_once_the_ledger_has_confirmed_its_owner() {
    for restarts_mirrors in [false, true] {
        play(quiet(), |fleet, _| assert_eq!(hold_a_rider_back(fleet, false, restarts_mirrors), Ok(())));
    }
}

#[test]
fn a_relay_vouches_for_no_login_at_an_owner_from_before_the_forcing() {
    play(Shape { hosts: 4, ..quiet() }, |fleet, host| {
        let (past, head, name) = (settle(fleet), fleet.head(0).unwrap(), fleet.names[0].clone());
        let holders = Vec::from_iter(head.descriptor().holders().filter_map(|it| fleet.site_of(it)));
        let relay = *fleet.hosts.iter().find(|it| !holders.contains(it)).unwrap();
        holders[1..].iter().for_each(|&mirror| fleet.world.kill(mirror));
        gag(fleet, host);
        deafen(fleet, host);
        lose_the_ledger(fleet, &past.ledger);
        let wanted = name.clone();
        let routed = fleet.in_enclave(relay, async move |enclave| {
            let Ok(Route::Relay(.., confirmed)) = enclave.route(&wanted, Protocol::Records).await else {
                panic!("the owner answers its relays")
            };
            confirmed
        });
        let confirmed = fleet.wait(routed).flatten().unwrap();
        let login = fleet.in_enclave(host, async move |enclave| {
            let tenant = enclave.tenant(&name).await.unwrap();
            let secret = tenant.session().await.unwrap().secret().clone();
            tenant.login_after(secret.as_str().as_bytes(), confirmed).await.map(drop)
        });
        assert!(fleet.answer(login).is_err());
        fleet.world.net.mend_all();
        fleet.start_all();
        assert_served(fleet);
    });
}

/// An administrator's fence takes the head's version without its bytes, and those are only in the ledger.
#[test]
fn a_head_whose_cargo_was_lost_with_the_ledger_gives_way_to_the_newest_version_that_is_left() {
    play(Shape { hosts: 4, ..quiet() }, |fleet, host| {
        settle(fleet);
        let (before, earlier) = (fleet.head(0).unwrap(), receipt(fleet, host));
        let holders = Vec::from_iter(before.descriptor().holders().filter_map(|it| fleet.site_of(it)));
        fleet.world.hang_disk(host, 1000);
        holders[1..].iter().for_each(|&mirror| fleet.world.net.cut(host, mirror));
        fleet.send(host, 0, Request::Put(2));
        fleet.run_for(30);
        holders.iter().for_each(|&holder| fleet.world.cut_power(holder, Loss::All));
        fleet.world.net.mend_all();
        let name = fleet.names[0].clone();
        let changed = fleet.administer(async move |admin| admin.set_quota(&name, 1 << 29).await);
        fleet.wait(changed).unwrap().unwrap();
        assert!(fleet.head(0).unwrap().version().number > before.version().number, "the write has ridden");
        fleet.run_for(SAVED);
        lose_the_ledger(fleet, &Snapshot::default());
        fleet.start_all();
        fleet.run_for(SAVED);

        assert_eq!(reinstate(fleet), Err(Obstacle::Unheld));
        choose(fleet, Some(TailKind::Earlier), Vec::new());
        assert_eq!(fleet.head(0).unwrap().descriptor().quota_bytes, 1 << 29);
        assert_served(fleet);
        assert_eq!(audit(fleet, earlier).receipt, Some(Standing::Descends));
    });
}

#[test]
fn an_enclave_takes_no_version_on_the_administrators_word() {
    for is_forced in [false, true] {
        play(quiet(), |fleet, host| {
            let old = fleet.head(0).unwrap().version();
            insist(fleet, host, Request::Put(0));
            let past = settle(fleet);
            if is_forced {
                insist(fleet, host, Request::Put(0));
                cut_power_and_forget(fleet, &past);
                lose_the_ledger(fleet, &past.ledger);
                fleet.start_all();
                fleet.run_for(SAVED);
            }
            let head = fleet.head(0).unwrap();
            let order = Reinstatement {
                kept: Lineage::of(&head),
                former: Vec::new(),
                rank: (Era(1), head.generation().number + 1),
                expected: Some(head.clone()),
                gives_up_writes: false,
                version: Some(old),
                force: fleet.status(fleet.replicas[0]).forcings.last().map(|it| it.id),
            };
            let obeyed =
                fleet.in_enclave(host, async move |enclave| enclave.env().reinstate(&order, None).await);
            let why = fleet.answer(obeyed).unwrap_err().to_string();
            assert!(why.contains(if is_forced { "no holder" } else { "has lost no anchor" }), "{why}");
            if is_forced {
                reinstate(fleet).unwrap();
            }
        });
    }
}
