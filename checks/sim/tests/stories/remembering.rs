//! How soon a host's disk and a tenant's mirrors remember a published head.

use std::path::Path;

use keelbox_chain::Head;
use keelbox_sim::{Fleet, Request, world::Site};

use crate::{
    insist, one_host, play,
    rewound_ledger::{SAVED, mirrored},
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
    for file in ["/disk/heads", "/disk/heads.new"] {
        let _ = disk
            .tamper(Path::new(file), |bytes| is_found |= bytes.windows(record.len()).any(|it| it == record));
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
            let seen =
                fleet.in_enclave(healthy, async move |enclave| enclave.env().mirrors.seen().named(&name));
            assert_eq!(fleet.wait(seen).flatten().unwrap()[0].has(&head.last), Some(true));
        }
        fleet.world.resume(hung, true);
    });
}
