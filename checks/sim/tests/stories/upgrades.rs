//! Fleets of two releases.

use std::path::Path;

use keelbox_machine::{
    Disk, Open,
    level::Level,
    memory::{Loss, Snapshot},
};
use keelbox_sim::{Fleet, Release, Request, Shape, inject_faults, world::Site};

use crate::{
    insist, play,
    rewound_ledger::{SAVED, copy_ledger, mirrored},
};

const OLD: Release = Release(0);
const NEW: Release = Release(1);
const NEXT: Release = Release(2);

fn swap(fleet: &mut Fleet, site: Site, release: Release) {
    assert!(fleet.run_until(|fleet| fleet.can_stop(site).is_ok()), "{:?}", fleet.can_stop(site));
    fleet.drain(site);
    assert!(fleet.run_until(|fleet| !fleet.world.is_up(site)));
    fleet.install(site, release);
    fleet.restart(site);
}

fn roll(fleet: &mut Fleet, release: Release) {
    fleet.sites().into_iter().for_each(|site| swap(fleet, site, release));
    fleet.run_for(1000);
}

fn finish(fleet: &mut Fleet) -> Result<bool, String> {
    let finished = fleet.administer(async |admin| admin.finish_upgrade().await);
    fleet.wait(finished).unwrap().map_err(|error| format!("{error:#}"))
}

fn level(fleet: &mut Fleet) -> Option<Level> {
    let releases = fleet.administer(async |admin| admin.releases().await);
    fleet.wait(releases).unwrap().level
}

fn upgrade(fleet: &mut Fleet) {
    roll(fleet, NEW);
    fleet.install_commands(NEW);
    assert_eq!(finish(fleet), Ok(true));
}

#[track_caller]
fn assert_exits(fleet: &mut Fleet, site: Site, release: Release) {
    fleet.install(site, release);
    fleet.restart(site);
    fleet.run_for(2000);
    assert!(!fleet.world.is_up(site));
}

#[test]
fn a_loaded_fleet_rolls_forward_back_and_forward_and_finishes() {
    play(Shape { groups: 2, clients: 1, think: 400, ..mirrored() }, |fleet, host| {
        fleet.start_load();
        roll(fleet, NEW);
        roll(fleet, OLD);
        fleet.install_commands(NEW);
        assert_eq!(level(fleet), Some(OLD.level()));
        upgrade(fleet);
        assert_eq!((level(fleet), finish(fleet)), (Some(NEW.level()), Ok(false)));
        swap(fleet, host, NEW);
        insist(fleet, host, Request::Put(1));
        assert_eq!(fleet.head(0).unwrap().fence.level(), NEW.level());
    });
}

#[test]
fn random_faults_in_a_mixed_fleet_neither_raise_its_level_nor_lose_a_write() {
    play(mirrored(), |fleet, _| {
        fleet.start_load();
        fleet.sites().into_iter().step_by(2).for_each(|site| swap(fleet, site, NEW));
        inject_faults(fleet);
        assert!(level(fleet) <= Some(OLD.level()));
    });
}

#[test]
fn finishing_names_a_node_that_is_old_or_unheard_and_an_old_clone() {
    play(mirrored(), |fleet, host| {
        let (replica, other) = (fleet.replicas[1], fleet.hosts[1]);
        fleet.install_commands(NEW);
        fleet.sites().into_iter().filter(|&site| site != replica).for_each(|site| swap(fleet, site, NEW));
        fleet.run_for(1000);
        let refusal = finish(fleet).unwrap_err();
        assert!(refusal.contains("; still on ") && refusal.ends_with(": ledger-1"), "{refusal}");

        swap(fleet, replica, NEW);
        fleet.world.kill(other);
        fleet.run_for(2000);
        assert!(finish(fleet).unwrap_err().ends_with("; not heard: host-1"));
        fleet.restart(other);

        let clone = fleet.start_clone(other, Some(fleet.world.disk(other).copy()));
        fleet.install(clone, OLD);
        fleet.restart(clone);
        fleet.run_for(2000);
        assert!(finish(fleet).unwrap_err().ends_with(": host-1"));
        assert_eq!(level(fleet), Some(OLD.level()));

        // Nobody hears one that is paused, and it must not carry on where it was.
        fleet.world.pause(clone);
        fleet.run_for(4000);
        assert_eq!(finish(fleet), Ok(true));
        fleet.world.resume(clone, false);
        assert!(fleet.run_until(|fleet| !fleet.world.is_up(clone)));
        insist(fleet, host, Request::Put(1));
    });
}

#[test]
fn an_old_program_exits_on_a_disk_or_a_fleet_that_has_finished() {
    play(mirrored(), |fleet, _| {
        upgrade(fleet);
        for site in [fleet.hosts[1], fleet.replicas[1]] {
            assert!(fleet.run_until(|fleet| fleet.can_stop(site).is_ok()));
            fleet.world.cut_power(site, Loss::All);
            let before = fleet.world.disk(site).snapshot();
            assert_exits(fleet, site, OLD);
            assert!(before == fleet.world.disk(site).snapshot());

            fleet.world.disk(site).rewind(&Snapshot::default(), Path::new("/disk"));
            assert_exits(fleet, site, OLD);
            fleet.install(site, NEW);
            fleet.restart(site);
        }
    });
}

#[test]
fn a_mark_that_a_host_has_forged_raises_no_level() {
    play(mirrored(), |fleet, host| {
        let mark = format!("/disk/level-{}", NEW.level());
        fleet.world.disk(host).open(Path::new(&mark), Open::New).unwrap();
        swap(fleet, host, NEW);
        insist(fleet, host, Request::Put(1));
        assert_eq!(level(fleet), Some(OLD.level()));
    });
}

#[test]
fn a_release_two_ahead_joins_only_once_the_upgrade_before_it_has_finished() {
    play(mirrored(), |fleet, _| {
        let early = fleet.hosts[1];
        let refusal = |fleet: &mut Fleet| {
            fleet.install_commands(NEXT);
            let survey = fleet.administer(async |admin| admin.survey().await);
            fleet.wait(survey).unwrap().refusals.remove("ledger-0").unwrap_or_default()
        };
        assert!(refusal(fleet).contains(&format!("first upgrade to the release of level {}", NEW.level())));
        fleet.install_commands(OLD);
        roll(fleet, NEW);
        assert!(refusal(fleet).contains("run that release's `keelbox upgrade finish`"));

        fleet.install_commands(NEW);
        swap(fleet, early, NEXT);
        fleet.run_for(5000);
        assert!(fleet.head(0).unwrap().fence.level() == OLD.level() && fleet.world.is_up(fleet.replicas[0]));
        fleet.install(early, NEW);
        fleet.restart(early);
        fleet.run_for(1000);
        assert_eq!(finish(fleet), Ok(true));
        assert_eq!(refusal(fleet), "");
        roll(fleet, NEXT);
        assert_eq!(finish(fleet), Ok(true));
    });
}

#[test]
fn fences_give_the_level_back_to_a_ledger_that_has_lost_it() {
    play(mirrored(), |fleet, host| {
        roll(fleet, NEW);
        let disks = copy_ledger(fleet);
        fleet.install_commands(NEW);
        assert_eq!(finish(fleet), Ok(true));
        swap(fleet, host, NEW);
        insist(fleet, host, Request::Put(1));
        fleet.run_for(SAVED);
        let newest = copy_ledger(fleet);
        let restart_on = |fleet: &mut Fleet, disks: &[Snapshot]| {
            fleet.sites().into_iter().for_each(|site| fleet.world.kill(site));
            for (&replica, disk) in fleet.replicas.iter().zip(disks) {
                fleet.world.disk(replica).rewind(disk, Path::new("/disk"));
            }
            fleet.install_commands(NEW);
            fleet.start_all();
        };
        fleet.exposed.extend(fleet.names.clone());
        restart_on(fleet, &disks);
        fleet.run_for(3000);
        let mark = format!("/disk/level-{}", NEW.level());
        assert!(fleet.replicas.iter().all(|&it| fleet.world.disk(it).size(Path::new(&mark)).is_ok()));
        restart_on(fleet, &newest);
    });
}

#[test]
fn a_node_cannot_be_stopped_while_another_that_it_needs_is_down_stopping_or_behind() {
    play(mirrored(), |fleet, host| {
        for (first, second) in [(fleet.hosts[1], host), (fleet.replicas[0], fleet.replicas[1])] {
            assert!(fleet.run_until(|fleet| fleet.can_stop(second).is_ok()));
            match fleet.hosts.contains(&first) {
                true => fleet.drain(first),
                false => fleet.world.kill(first),
            }
            fleet.run_for(5);
            for _ in 0..20 {
                let name = fleet.host_name(first);
                assert!(fleet.can_stop(second).unwrap_err().contains(name.as_str()));
                fleet.run_for(100);
            }
            fleet.restart(first);
            assert!(fleet.run_until(|fleet| fleet.can_stop(second).is_ok()));
        }
    });
    play(Shape::default(), |fleet, host| assert!(fleet.can_stop(host).unwrap_err().contains("host drain")));
}
