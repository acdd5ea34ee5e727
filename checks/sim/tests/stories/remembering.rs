//! How soon a host's disk and a tenant's mirrors remember a published head.

use std::path::Path;

use keelbox_chain::Head;
use keelbox_machine::{Open, memory::Loss};
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{
    insist, one_host, play,
    rewound_ledger::{SAVED, copy_ledger, forcings, mirrored, put_back},
};

/// One of the simulated disk's jobs in 200 is slow, so a head may be late once in so many tries.
const TRIES: usize = 8;

fn published(fleet: &mut Fleet, owner: Site) -> Head {
    let name = fleet.names[0].clone();
    let head = fleet.in_enclave(owner, async move |enclave| {
        enclave.tenant(&name).await.unwrap().served().await.unwrap().0
    });
    fleet.wait(head).flatten().unwrap()
}

/// Makes two writes in a row, and returns the head of the second.
fn write_twice(fleet: &mut Fleet, owner: Site) -> Head {
    insist(fleet, owner, Request::Put(0));
    insist(fleet, owner, Request::Put(1));
    published(fleet, owner)
}

fn is_on_disk(fleet: &Fleet, host: Site, head: &Head) -> bool {
    let (disk, record, mut is_found) = (fleet.world.disk(host).copy(), head.last.bytes(), false);
    for file in
        disk.files(Path::new("/disk")).iter().filter(|it| it.to_string_lossy().starts_with("/disk/heads"))
    {
        disk.tamper(file, |bytes| is_found |= bytes.windows(record.len()).any(|it| it == record)).unwrap();
    }
    is_found
}

#[test]
fn a_quiet_host_writes_a_head_at_once_though_it_has_just_written_another() {
    play(one_host(), |fleet, host| {
        let is_late = |_: &usize| {
            fleet.run_for(1300);
            let head = write_twice(fleet, host);
            fleet.run_for(25);
            !is_on_disk(fleet, host, &head)
        };
        let late = (0..TRIES).filter(is_late).count();
        assert!(late <= 1, "{late} of {TRIES} heads are late");
    });
}

#[test]
fn a_mirror_that_hangs_does_not_keep_heads_from_the_other() {
    play(mirrored(), |fleet, host| {
        fleet.run_for(SAVED);
        let (hung, healthy) = (fleet.hosts[1], fleet.hosts[2]);
        fleet.world.pause(hung);
        for _ in 0..TRIES {
            let (head, name) = (write_twice(fleet, host), fleet.names[0].clone());
            fleet.run_for(120);
            let seen = fleet.in_enclave(healthy, async move |enclave| {
                enclave.env().mirrors.seen().at_least().named(&name)
            });
            assert_eq!(fleet.wait(seen).flatten().unwrap()[0].has(&head.last), Some(true));
        }
        fleet.world.resume(hung, true);
    });
}

/// B3035
#[test]
fn an_idle_host_remembers_how_far_the_ledger_has_got() {
    for survivor in 0..2 {
        play(Shape { hosts: 2, copies: 1, tenants: 1, ..Shape::default() }, |fleet, _| {
            fleet.run_for(30_000);
            let old = copy_ledger(fleet);
            fleet.run_for(SAVED);
            fleet.hosts.clone().into_iter().for_each(|host| fleet.world.cut_power(host, Loss::All));
            put_back(fleet, &old);
            fleet.restart(fleet.hosts[survivor]);
            fleet.run_for(SAVED);
            assert_eq!(forcings(fleet), 1);
            fleet.start_all();
        });
    }
}

/// B3036
#[test]
fn a_host_whose_disk_is_mended_gives_the_landmarks_that_it_could_not_read() {
    play(one_host(), |fleet, host| {
        fleet.run_for(30_000);
        let (old, disk, mut bytes) = (copy_ledger(fleet), fleet.world.disk(host).clone(), Vec::new());
        let (heads, aside) = (Path::new("/disk/heads"), Path::new("/disk/heads.unread"));
        fleet.run_for(SAVED);
        fleet.drain(host);
        assert!(fleet.run_until(|fleet| !fleet.world.is_up(host)));
        disk.tamper(heads, |it| bytes = it.clone()).unwrap();
        disk.spoil(heads, 0..1).unwrap();
        put_back(fleet, &old);
        fleet.restart(host);
        fleet.run_for(SAVED);
        assert_eq!(forcings(fleet), 0);

        fleet.world.kill(host);
        let disk = disk.machine().disk;
        let mended = disk.open(aside, Open::Existing).unwrap();
        mended.truncate(0).and_then(|()| mended.write_at(&bytes, 0)).and_then(|()| mended.sync()).unwrap();
        fleet.restart(host);
        fleet.run_for(SAVED);
        assert_eq!(forcings(fleet), 1);
        assert!(disk.size(aside).is_err());
    });
}
