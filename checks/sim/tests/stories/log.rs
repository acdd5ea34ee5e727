//! The host's log: torn, rewound and damaged, from another moment than the folders, and behind the mirrors.

use std::path::Path;

use keelbox_enclave::Error;
use keelbox_machine::memory::{Loss, Snapshot};
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{insist, one_host, play, take_over};

const LOG: &str = "/disk/log";
const FOLDERS: &str = "/disk/tenants";
/// By then the folders have all that the log had.
const LOG_LEAD_MILLIS: u64 = 5000;

fn three_copies() -> Shape {
    Shape { copies: 3, tenants: 1, ..Shape::default() }
}

fn write_some(fleet: &mut Fleet, site: Site) {
    (0..5).for_each(|record| insist(fleet, site, Request::Put(record)));
}

#[test]
fn a_log_that_a_power_cut_tears_loses_nothing() {
    play(one_host(), |fleet, host| {
        fleet.start_load();
        for millis in (100..2600).step_by(250) {
            fleet.run_for(millis);
            fleet.world.cut_power(host, Loss::Random);
            fleet.restart(host);
        }
    });
}

#[test]
fn a_log_and_folders_from_different_moments_are_healed() {
    for (rewound, millis) in [(LOG, 0), (LOG, LOG_LEAD_MILLIS), (FOLDERS, 0), (FOLDERS, LOG_LEAD_MILLIS)] {
        play(three_copies(), |fleet, host| {
            let past = fleet.world.disk(host).snapshot();
            write_some(fleet, host);
            fleet.run_for(millis);
            write_some(fleet, host);
            fleet.world.kill(host);
            fleet.world.disk(host).rewind(&past, Path::new(rewound));
            fleet.restart(host);
        });
    }
}

#[test]
fn an_only_copy_whose_log_is_lost_or_damaged_is_refused_until_it_is_back() {
    for is_damaged in [false, true] {
        play(one_host(), |fleet, host| {
            fleet.world.kill(host);
            let disk = fleet.world.disk(host).clone();
            let good = disk.snapshot();
            for file in disk.files(Path::new(LOG)) {
                disk.tamper(&file, |bytes| bytes.iter_mut().skip(9).step_by(7).for_each(|byte| *byte ^= 1))
                    .unwrap();
            }
            if !is_damaged {
                disk.rewind(&Snapshot::default(), Path::new(LOG));
            }
            fleet.exposed.extend(fleet.names.clone());
            fleet.restart(host);
            assert!(matches!(fleet.ask(host, 0, Request::Get(0)), Err(Error::Refused(_))));
            disk.rewind(&good, Path::new(LOG));
            insist(fleet, host, Request::Get(0));
        });
    }
}

/// A commit does not touch its folder's files, so the owner notices only when it writes its buffer back.
#[test]
fn an_only_copy_that_is_rewound_while_it_runs_stops_taking_writes() {
    play(one_host(), |fleet, host| {
        fleet.run_for(LOG_LEAD_MILLIS);
        let (disk, past) = (fleet.world.disk(host).clone(), fleet.world.disk(host).snapshot());
        write_some(fleet, host);
        fleet.run_for(LOG_LEAD_MILLIS);
        fleet.exposed.extend(fleet.names.clone());
        fleet.forfeit.extend(fleet.names.clone());
        disk.rewind(&past, Path::new(FOLDERS));
        let began = fleet.world.now();
        while fleet.ask(host, 0, Request::Put(0)).is_ok() {
            assert!(fleet.world.now() - began < LOG_LEAD_MILLIS, "it has not noticed");
            fleet.run_for(100);
        }
        assert!(
            fleet.run_until(|fleet| matches!(fleet.ask(host, 0, Request::Get(1)), Err(Error::Refused(_))))
        );
    });
}

/// Each finds the newest writes only in the other's log, which was begun after its own start.
#[test]
fn clones_on_one_disk_read_each_others_logs() {
    play(one_host(), |fleet, host| {
        let clone = take_over(fleet, host);
        fleet.run_for(LOG_LEAD_MILLIS);
        write_some(fleet, clone);
        fleet.world.kill(clone);
        insist(fleet, host, Request::Get(4));
    });
}

#[test]
fn an_owner_that_was_behind_when_the_power_went_heals() {
    play(three_copies(), |fleet, host| {
        fleet.run_for(1000);
        fleet.world.set_disk_delay(host, 600_000);
        let began = fleet.world.now();
        write_some(fleet, host);
        assert!(fleet.world.now() - began < 1000, "two mirrors carry the writes");
        let head = fleet.head(0).unwrap();
        assert!(fleet.check_copy(host, &head).is_err(), "the owner is behind");
        fleet.sites().into_iter().for_each(|site| fleet.world.cut_power(site, Loss::All));
        fleet.start_all();
        fleet.world.set_disk_delay(host, 0);
    });
}

#[test]
fn a_clean_stop_leaves_everything_in_the_folders() {
    play(one_host(), |fleet, host| {
        write_some(fleet, host);
        let drained = fleet.in_enclave(host, async |enclave| enclave.drain().await);
        fleet.wait(drained).unwrap();
        fleet.world.cut_power(host, Loss::All);
        fleet.world.disk(host).rewind(&Snapshot::default(), Path::new(LOG));
        fleet.restart(host);
    });
}

/// With no label and no heads, only the log says whose the disk is.
#[test]
fn a_damaged_key_in_the_log_does_not_make_a_disk_another_fleets() {
    play(Shape { hosts: 2, copies: 2, tenants: 1, ..Shape::default() }, |fleet, host| {
        // A key follows its tenant's name, and its own length and format.
        let before_key = [fleet.names[0].as_str().as_bytes(), &[90, 3]].concat();
        let mirror = fleet.hosts[1];
        fleet.run_for(2000);
        insist(fleet, host, Request::Put(1));
        fleet.world.kill(mirror);
        let (disk, mut damaged) = (fleet.world.disk(mirror).clone(), 0);
        for lost in ["/disk/label", "/disk/heads"] {
            disk.rewind(&Snapshot::default(), lost.as_ref());
        }
        for file in disk.files(LOG.as_ref()) {
            let flip = |bytes: &mut Vec<u8>| {
                let places = bytes.windows(before_key.len()).enumerate().filter(|(_, it)| *it == before_key);
                for at in Vec::from_iter(places.map(|(at, _)| at)) {
                    bytes[at + before_key.len() + 44..][..2].iter_mut().for_each(|byte| *byte ^= 0x11);
                    damaged += 1;
                }
            };
            disk.tamper(&file, flip).unwrap();
        }
        assert!(damaged > 0);
        fleet.restart(mirror);
        insist(fleet, host, Request::Put(2));
    });
}
