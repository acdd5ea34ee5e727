//! An operator puts back old copies of all the ledger's replicas.

use std::path::Path;

use keelbox_admin::rewind::{Keep, Obstacle};
use keelbox_chain::Lineage;
use keelbox_enclave::{Condition, Error, LEDGER_WENT_BACK};
use keelbox_machine::memory::{Faults, Loss, Snapshot};
use keelbox_sim::{
    Fleet, Request, Shape,
    world::{Millis, Site},
};

use crate::{
    creation::{create, delete},
    generation, insist, one_host, play,
};

/// By then a host has synced the heads that it has seen, and emptied its log.
pub const SAVED: Millis = 6000;
/// By then a host has removed whatever it takes for strays and leftovers.
pub const TIDIED: Millis = 25_000;

pub fn mirrored() -> Shape {
    Shape { hosts: 3, copies: 3, tenants: 1, ..Shape::default() }
}

pub fn copy_ledger(fleet: &Fleet) -> Vec<Snapshot> {
    fleet.replicas.iter().map(|replica| fleet.world.disk(*replica).snapshot()).collect()
}

/// Returns the ledger that it replaces.
pub fn put_back(fleet: &mut Fleet, ledger: &[Snapshot]) -> Vec<Snapshot> {
    put_back_after(fleet, ledger, 1000)
}

pub fn put_back_after(fleet: &mut Fleet, ledger: &[Snapshot], outage: Millis) -> Vec<Snapshot> {
    fleet.replicas.clone().into_iter().for_each(|replica| fleet.world.kill(replica));
    let replaced = copy_ledger(fleet);
    fleet.run_for(outage);
    for (replica, snapshot) in fleet.replicas.clone().into_iter().zip(ledger) {
        fleet.world.disk(replica).rewind(snapshot, Path::new("/"));
        fleet.restart(replica);
    }
    fleet.exposed.extend(fleet.names.clone());
    replaced
}

fn cut_hosts_power(fleet: &mut Fleet) {
    fleet.run_for(SAVED);
    fleet.hosts.clone().into_iter().for_each(|host| fleet.world.cut_power(host, Loss::All));
}

pub fn segments(fleet: &Fleet) -> Vec<(Site, std::path::PathBuf)> {
    let of = |&host: &Site| {
        fleet.world.disk(host).files(Path::new("/disk/tenants")).into_iter().map(move |it| (host, it))
    };
    fleet
        .hosts
        .iter()
        .flat_map(of)
        .filter(|(_, path)| path.extension().is_some_and(|it| it == "seg"))
        .collect()
}

pub fn forcings(fleet: &Fleet) -> usize {
    fleet.replicas.iter().map(|&it| fleet.status(it).forcings.len()).max().unwrap()
}

pub fn has_noticed(fleet: &mut Fleet, host: Site) -> bool {
    let conditions = fleet.in_enclave(host, async |enclave| enclave.env().conditions());
    fleet.wait(conditions).flatten().unwrap().contains(&Condition::LedgerWentBack)
}

/// Every host refuses, and goes on doing so, with no fence. No segment is removed, but those of a tenant whose tombstone
/// the ledger has.
#[track_caller]
fn assert_refused(fleet: &mut Fleet) {
    let (head, before) = (fleet.head(0), segments(fleet));
    fleet.run_for(TIDIED);
    for host in fleet.hosts.clone() {
        let answer = fleet.ask(host, 0, Request::Get(1));
        assert!(matches!(&answer, Err(Error::Refused(why)) if why.contains(LEDGER_WENT_BACK)), "{answer:?}");
        assert!(has_noticed(fleet, host));
    }
    assert_eq!(fleet.head(0), head);
    let after = segments(fleet);
    for (host, path) in before.into_iter().filter(|segment| !after.contains(segment)) {
        let name = fleet.names[0].clone();
        let read = fleet.in_enclave(host, async move |enclave| enclave.env().ledger.head(&name).await);
        let tombstone = fleet.wait(read).flatten().unwrap().filter(|head| head.is_deleted());
        let file = path.file_name().unwrap().to_string_lossy();
        assert!(
            tombstone.is_some_and(|it| file.starts_with(&format!("{}-", it.tenant()))),
            "{path:?} has gone"
        );
    }
}

/// Puts back `ledger`, and starts the hosts that are down after `delay`. Returns the ledger that it replaces.
#[track_caller]
fn assert_refused_on(fleet: &mut Fleet, ledger: &[Snapshot], delay: Millis) -> Vec<Snapshot> {
    let replaced = put_back(fleet, ledger);
    fleet.run_for(delay);
    fleet.start_all();
    assert_refused(fleet);
    replaced
}

#[track_caller]
fn assert_refused_until_replaced(fleet: &mut Fleet, ledger: &[Snapshot], delay: Millis) {
    let right = assert_refused_on(fleet, ledger, delay);
    put_back(fleet, &right);
    assert_served(fleet);
}

/// Reinstates the one tenant in dispute by default, unless something is in the way.
pub fn reinstate(fleet: &mut Fleet) -> Result<(), Obstacle> {
    let reinstated = fleet.administer(async |admin| {
        let rewind = admin.rewind(None).await.unwrap();
        let (dispute, kept) = rewind.names[0].choose(&Keep::All, &[]).remove(0);
        admin.reinstate(dispute, kept?).await.unwrap();
        Ok(())
    });
    fleet.wait(reinstated).unwrap()
}

#[track_caller]
pub fn assert_served(fleet: &mut Fleet) {
    assert!(fleet.run_until(|fleet| fleet.ask_owner(0, &[Request::Get(1), Request::Put(2)]).is_ok()));
    assert!(fleet.run_until(|fleet| !fleet.hosts.clone().into_iter().any(|host| has_noticed(fleet, host))));
}

#[test]
fn running_hosts_refuse_until_the_right_ledger_is_back() {
    for shape in [one_host(), mirrored()] {
        play(shape, |fleet, host| {
            let old = copy_ledger(fleet);
            insist(fleet, host, Request::Put(1));
            fleet.run_for(SAVED);
            assert_refused_until_replaced(fleet, &old, 0);
        });
    }
}

#[test]
fn disks_remember_through_a_power_cut() {
    for shape in [one_host(), mirrored()] {
        play(shape, |fleet, host| {
            let old = copy_ledger(fleet);
            insist(fleet, host, Request::Put(1));
            cut_hosts_power(fleet);
            assert_refused_until_replaced(fleet, &old, 3000);
        });
    }
}

#[test]
fn a_mirror_tells_an_owner_whose_disk_is_as_old_as_the_ledger() {
    play(mirrored(), |fleet, host| {
        let (old, old_disk) = (copy_ledger(fleet), fleet.world.disk(host).snapshot());
        insist(fleet, host, Request::Put(1));
        cut_hosts_power(fleet);
        fleet.world.disk(host).rewind(&old_disk, Path::new("/"));
        assert_refused_until_replaced(fleet, &old, 3000);
    });
}

#[test]
fn an_owner_that_started_alone_stops_once_a_mirror_is_back() {
    play(mirrored(), |fleet, host| {
        fleet.run_for(SAVED);
        let (old, first) = (copy_ledger(fleet), generation(fleet));
        fleet.world.kill(host);
        assert!(fleet.run_until(|fleet| fleet.ask_owner(0, &[Request::Put(1)]).is_ok()));
        cut_hosts_power(fleet);
        let right = put_back(fleet, &old);
        fleet.restart(host);
        assert!(fleet.run_until(|fleet| generation(fleet) > first));
        fleet.start_all();
        assert_refused(fleet);
        // Its fence was published too, so the right ledger lacks that. The default keeps the writes.
        put_back(fleet, &right);
        assert_refused(fleet);
        reinstate(fleet).unwrap();
        assert_served(fleet);
    });
}

#[test]
fn there_is_no_default_while_a_holder_is_silent() {
    play(mirrored(), |fleet, host| {
        let old = copy_ledger(fleet);
        insist(fleet, host, Request::Put(1));
        fleet.run_for(SAVED);
        assert_refused_on(fleet, &old, 0);
        fleet.world.kill(fleet.hosts[2]);
        assert_eq!(reinstate(fleet), Err(Obstacle::Silent(vec![fleet.host_name(fleet.hosts[2])])));
        fleet.start_all();
        fleet.run_for(1000);
        reinstate(fleet).unwrap();
        assert_served(fleet);
    });
}

#[test]
fn a_choice_is_not_applied_to_a_chain_that_has_moved_since() {
    play(mirrored(), |fleet, host| {
        let old = copy_ledger(fleet);
        insist(fleet, host, Request::Put(1));
        fleet.run_for(SAVED);
        let right = assert_refused_on(fleet, &old, 0);
        let surveyed = fleet.administer(async |admin| admin.rewind(None).await.unwrap());
        let rewind = fleet.wait(surveyed).unwrap();
        put_back(fleet, &right);
        assert_served(fleet);
        let late = fleet.administer(async move |admin| {
            let (dispute, kept) = rewind.names[0].choose(&Keep::All, &[]).remove(0);
            admin.reinstate(dispute, kept.unwrap()).await.unwrap_err().to_string()
        });
        assert!(fleet.wait(late).unwrap().contains("has moved"));
    });
}

#[test]
fn a_mirror_that_has_missed_many_fences_takes_them_for_no_dispute() {
    play(mirrored(), |fleet, host| {
        fleet.run_for(SAVED);
        let (away, name) = (fleet.hosts[2], fleet.names[0].clone());
        fleet.world.kill(away);
        let changed = fleet.administer(async move |admin| {
            for bytes in 1..20 {
                admin.set_quota(&name, bytes << 30).await.unwrap();
            }
        });
        fleet.wait(changed).unwrap();
        fleet.restart(away);
        fleet.run_for(SAVED);
        assert!(!has_noticed(fleet, away));
        fleet.world.kill(fleet.hosts[1]);
        insist(fleet, host, Request::Put(1));
    });
}

/// Boots the tenant more often than a fence names ancestors.
fn outrun_ancestors(fleet: &mut Fleet, owner: Site) {
    for _ in 0..6 {
        let before = generation(fleet);
        fleet.restart(owner);
        assert!(fleet.run_until(|fleet| generation(fleet) > before));
        fleet.run_for(1000);
    }
}

/// So that no other holder can lend it the proof that the fences would give.
fn part_from_the_hosts(fleet: &Fleet, away: Site) {
    fleet.hosts.iter().filter(|&&host| host != away).for_each(|&host| fleet.world.net.cut(away, host));
}

/// Starts `away` once it needs the fences, and no replica can read them.
/// It must refuse the tenant until a reinstatement by default.
fn assert_refused_without_history(fleet: &mut Fleet, owner: Site, away: Site) {
    outrun_ancestors(fleet, owner);
    let of = |&replica: &Site| {
        fleet.world.disk(replica).files(Path::new("/")).into_iter().map(move |it| (replica, it))
    };
    let mut files: Vec<_> = fleet.replicas.iter().flat_map(of).collect();
    files.retain(|(_, path)| path.to_string_lossy().contains("fences-"));
    let invert = |fleet: &Fleet| {
        for (replica, path) in &files {
            fleet
                .world
                .disk(*replica)
                .tamper(path, |bytes| bytes.iter_mut().for_each(|it| *it = !*it))
                .unwrap();
        }
    };
    assert!(!files.is_empty());
    invert(fleet);
    fleet.restart(away);
    fleet.run_for(SAVED);
    assert!(has_noticed(fleet, away));
    reinstate(fleet).unwrap();
    fleet.world.net.mend_all();
    assert_served(fleet);
    // The final check reads the whole chain.
    invert(fleet);
}

#[test]
fn missing_history_does_not_make_a_host_forget_a_lost_head() {
    play(Shape { volume_bytes: 1024, ..mirrored() }, |fleet, host| {
        fleet.run_for(SAVED);
        let (old, forgetful) = (copy_ledger(fleet), [host, fleet.hosts[1]]);
        let old_disks = forgetful.map(|host| fleet.world.disk(host).snapshot());
        insist(fleet, host, Request::Put(1));
        let lost = fleet.head(0).unwrap();
        cut_hosts_power(fleet);
        put_back(fleet, &old);
        for (host, disk) in forgetful.into_iter().zip(&old_disks) {
            fleet.world.disk(host).rewind(disk, Path::new("/"));
            fleet.restart(host);
        }
        assert_refused_without_history(fleet, host, fleet.hosts[2]);
        assert_eq!(Lineage::of(&fleet.head(0).unwrap()).has(&lost.last), Some(true));
    });
}

#[test]
fn missing_history_of_an_honest_ledger_needs_no_choice() {
    play(Shape { volume_bytes: 1024, ..mirrored() }, |fleet, host| {
        fleet.run_for(SAVED);
        fleet.world.kill(fleet.hosts[2]);
        part_from_the_hosts(fleet, fleet.hosts[2]);
        assert_refused_without_history(fleet, host, fleet.hosts[2]);
    });
}

/// Starts a host that needs the fences while the only replica's disk fails every read, and plays `rest` with that host.
fn with_read_errors(rest: impl Fn(&mut Fleet, Site)) {
    play(Shape { volume_bytes: 1024, replicas: 1, ..mirrored() }, |fleet, owner| {
        let (away, disk) = (fleet.hosts[2], fleet.world.disk(fleet.replicas[0]).clone());
        fleet.run_for(SAVED);
        fleet.world.kill(away);
        outrun_ancestors(fleet, owner);
        disk.set_faults(Faults { read: 1.0, ..Faults::default() });
        fleet.restart(away);
        fleet.run_for(SAVED);
        assert!(!has_noticed(fleet, away));
        rest(fleet, away);
        disk.set_faults(Faults::default());
        assert_served(fleet);
    });
}

#[test]
fn read_errors_that_pass_are_not_taken_for_missing_history() {
    with_read_errors(|_, _| {});
}

#[test]
fn read_errors_that_last_are_taken_for_missing_history() {
    with_read_errors(|fleet, away| {
        part_from_the_hosts(fleet, away);
        fleet.run_for(64_000);
        assert!(has_noticed(fleet, away));
        fleet.exposed.extend(fleet.names.clone());
        reinstate(fleet).unwrap();
        fleet.world.net.mend_all();
        assert_served(fleet);
    });
}

#[test]
fn a_tenant_that_the_ledger_never_knew_keeps_its_files_and_its_name() {
    play(mirrored(), |fleet, host| {
        delete(fleet);
        let old = copy_ledger(fleet);
        let created = create(fleet, host);
        fleet.wait(created).unwrap().unwrap();
        insist(fleet, host, Request::Put(1));
        cut_hosts_power(fleet);
        assert_refused_on(fleet, &old, 0);
        let created = create(fleet, host);
        assert!(fleet.wait(created).unwrap().unwrap_err().contains(LEDGER_WENT_BACK));
        reinstate(fleet).unwrap();
        assert_served(fleet);
    });
}

/// Restarts a host, and gives the first answer that it has for a client, with how long that took.
fn first_answer(fleet: &mut Fleet, host: Site) -> (Error, Millis) {
    fleet.restart(host);
    let (name, began) = (fleet.names[0].clone(), fleet.world.now());
    let asked = fleet.in_enclave(host, async move |enclave| enclave.tenant(&name).await.err());
    (fleet.wait(asked).flatten().flatten().unwrap(), fleet.world.now() - began)
}

#[test]
fn a_host_that_has_just_started_does_not_deny_a_lost_tenant() {
    play(Shape { hosts: 4, ..mirrored() }, |fleet, host| {
        delete(fleet);
        let old = copy_ledger(fleet);
        let created = create(fleet, host);
        fleet.wait(created).unwrap().unwrap();
        let holders = Vec::from_iter(fleet.head(0).unwrap().descriptor().holders().cloned());
        let stranger = *fleet.hosts.iter().find(|&&site| !holders.contains(&fleet.host_name(site))).unwrap();
        fleet.run_for(SAVED);
        put_back(fleet, &old);
        fleet.run_for(SAVED);
        for _ in 0..3 {
            let (answer, _) = first_answer(fleet, stranger);
            assert!(matches!(&answer, Error::Refused(why) if why.contains(LEDGER_WENT_BACK)), "{answer:?}");
        }
        // The holders have just started too.
        fleet.hosts.clone().into_iter().for_each(|host| fleet.restart(host));
        let (answer, _) = first_answer(fleet, stranger);
        assert!(matches!(answer, Error::Refused(_) | Error::TryAgain(_)), "{answer:?}");
        // So has the ledger, which hears them later than it does this host.
        fleet.hosts.clone().into_iter().for_each(|host| fleet.world.kill(host));
        put_back(fleet, &old);
        fleet.restart(stranger);
        let name = fleet.names[0].clone();
        let linked = fleet.in_enclave(stranger, async |enclave| enclave.env().ledger.hosts().await);
        let asked = fleet.in_enclave(stranger, async move |enclave| enclave.tenant(&name).await.map(drop));
        fleet.wait(linked).flatten().unwrap();
        fleet.run_for(100);
        fleet.start_all();
        let answer = fleet.answer(asked);
        assert!(matches!(answer, Err(Error::Refused(_) | Error::TryAgain(_))), "{answer:?}");
        fleet.run_for(SAVED);
        reinstate(fleet).unwrap();
        assert_served(fleet);
    });
}

#[test]
fn a_host_that_has_just_started_denies_an_unknown_name_once_the_others_agree() {
    play(mirrored(), |fleet, host| {
        delete(fleet);
        fleet.run_for(SAVED);
        let (answer, took) = first_answer(fleet, host);
        assert!(answer == Error::NoSuchTenant && took < 500, "{answer:?} after {took} ms");
        // One that is silent holds the answer up, but not for good.
        fleet.world.kill(fleet.hosts[1]);
        assert!(matches!(first_answer(fleet, host).0, Error::TryAgain(_)));
        fleet.run_for(SAVED);
        assert_eq!(fleet.ask(host, 0, Request::Get(0)), Err(Error::NoSuchTenant));
        assert_eq!(first_answer(fleet, host).0, Error::NoSuchTenant);
    });
}

/// The host lies twice: with a head that it has changed, and with one that the operator has dealt with.
#[test]
fn no_forged_or_replayed_head_moves_another_host() {
    play(mirrored(), |fleet, host| {
        let (old, liar, file) = (copy_ledger(fleet), fleet.hosts[1], Path::new("/disk/heads"));
        insist(fleet, host, Request::Put(1));
        fleet.run_for(SAVED);
        let kept = fleet.world.disk(liar).snapshot();
        fleet.world.kill(liar);
        // Each head's slot follows its tenant's id.
        let id = fleet.head(0).unwrap().tenant().0;
        let forge = |bytes: &mut Vec<u8>| {
            let places: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(&id)).collect();
            places.into_iter().for_each(|at| bytes[at + id.len()] = 127);
        };
        fleet.world.disk(liar).tamper(file, forge).unwrap();
        fleet.restart(liar);
        fleet.run_for(SAVED);
        assert!(!has_noticed(fleet, liar));

        assert_refused_on(fleet, &old, 0);
        // Damage would look the same, so the host is waited for until it gives that file up.
        assert_eq!(reinstate(fleet), Err(Obstacle::Forgetful(vec![fleet.host_name(liar)])));
        fleet.world.kill(liar);
        fleet.world.disk(liar).rewind(&Snapshot::default(), Path::new("/disk/heads.unread"));
        fleet.restart(liar);
        fleet.run_for(SAVED);
        reinstate(fleet).unwrap();
        assert_served(fleet);
        fleet.world.kill(liar);
        fleet.world.disk(liar).rewind(&kept, file);
        fleet.restart(liar);
        fleet.restart(host);
        fleet.run_for(SAVED);
        assert_eq!(fleet.ask_owner(0, &[Request::Put(3)]), Ok(()));
        assert!(!fleet.hosts.clone().into_iter().any(|host| has_noticed(fleet, host)));
        assert_served(fleet);
    });
}

#[test]
fn power_cuts_under_load_never_look_like_an_old_ledger() {
    play(mirrored(), |fleet, _| {
        fleet.start_load();
        for round in 0..6 {
            fleet.run_for(2500 + 37 * round);
            assert!(!fleet.hosts.clone().into_iter().any(|host| has_noticed(fleet, host)));
            assert_eq!(forcings(fleet), 0);
            fleet.sites().into_iter().for_each(|site| fleet.world.cut_power(site, Loss::All));
            fleet.start_all();
        }
    });
}

/// Gives every tenant a new generation.
fn fence_all(fleet: &mut Fleet) {
    let generations = |fleet: &mut Fleet| {
        Vec::from_iter((0..fleet.names.len()).map(|it| fleet.head(it).unwrap().generation()))
    };
    let before = generations(fleet);
    fleet.hosts.clone().into_iter().for_each(|host| fleet.restart(host));
    fleet.run_for(3000);
    assert!(generations(fleet).iter().zip(&before).all(|(now, before)| now > before));
}

/// Takes the default for each tenant that is refused.
pub fn reinstate_all(fleet: &mut Fleet) {
    let reinstated = fleet.administer(async |admin| {
        for disputed in admin.rewind(None).await.unwrap().names {
            let (dispute, kept) = disputed.choose(&Keep::All, &[]).remove(0);
            admin.reinstate(dispute, kept.unwrap()).await.unwrap();
        }
    });
    fleet.wait(reinstated).unwrap();
}

#[test]
fn owners_under_load_stop_for_a_ledger_that_has_lost_only_anchors() {
    play(Shape { tenants: 3, ..mirrored() }, |fleet, host| {
        fleet.start_load();
        fleet.run_for(1500);
        let old = copy_ledger(fleet);
        fleet.run_for(1500);
        let reached = fleet.head(0).unwrap().version().number;
        put_back_after(fleet, &old, 0);
        fleet.run_for(SAVED);
        assert!(has_noticed(fleet, host) && forcings(fleet) == 1);
        reinstate_all(fleet);
        fleet.run_for(3000);
        assert!(!has_noticed(fleet, host) && fleet.head(0).unwrap().version().number > reached);
    });
}

#[test]
fn no_client_under_load_is_given_an_old_answer() {
    for restarts in [false, true] {
        play(Shape { tenants: 3, ..mirrored() }, |fleet, host| {
            fleet.start_load();
            fleet.run_for(1500);
            let old = copy_ledger(fleet);
            if !restarts {
                fence_all(fleet);
            }
            fleet.run_for(1500);
            let right = put_back(fleet, &old);
            if restarts {
                fleet.hosts.clone().into_iter().for_each(|host| fleet.restart(host));
            }
            fleet.run_for(SAVED);
            assert!(has_noticed(fleet, host));
            put_back(fleet, &right);
            fleet.run_for(3000);
            // That is a rewind too, and its check finds the commits that were on their way as the ledger first stopped.
            reinstate_all(fleet);
        });
    }
}

#[test]
fn a_reinstatement_under_load_loses_no_acknowledged_write() {
    play(Shape { tenants: 3, ..mirrored() }, |fleet, _| {
        fleet.start_load();
        fleet.run_for(1500);
        let old = copy_ledger(fleet);
        fence_all(fleet);
        fleet.run_for(1500);
        put_back_after(fleet, &old, 0);
        fleet.run_for(2000);
        (0..3).for_each(|_| reinstate(fleet).unwrap());
        fleet.run_for(3000);
    });
}

/// The reinstatement inherits the old head's cargo, which lies in the middle of a segment. Each copy has a bad frame after it.
#[test]
fn an_old_heads_cargo_does_not_keep_a_reinstated_tenant_from_healing() {
    let mut shape = Shape { region: Default::default(), ..mirrored() };
    shape.limits.idle = std::time::Duration::from_secs(600);
    play(shape, |fleet, host| {
        insist(fleet, host, Request::Put(0));
        fleet.run_for(500);
        fleet.hosts[1..].iter().for_each(|&mirror| fleet.world.net.cut(host, mirror));
        fleet.send(host, 0, Request::Put(1));
        fleet.run_for(50);
        let name = fleet.names[0].clone();
        let read = fleet.in_enclave(host, async move |it| it.env().ledger.head_with_cargo(&name).await);
        assert!(!fleet.wait(read).flatten().flatten().unwrap().1.is_empty(), "nothing rode");
        let old = copy_ledger(fleet);
        fleet.world.net.mend_all();
        (1..16).for_each(|record| insist(fleet, host, Request::Put(record)));
        cut_hosts_power(fleet);
        assert_refused_on(fleet, &old, 3000);
        for (place, (host, path)) in segments(fleet).into_iter().enumerate() {
            let spoil = |bytes: &mut Vec<u8>| *bytes.iter_mut().nth_back(500 * place).unwrap() ^= 1;
            fleet.world.disk(host).tamper(&path, spoil).unwrap();
        }
        reinstate(fleet).unwrap();
        assert_served(fleet);
    });
}
