//! Copies go only where they fit, and a move that cannot end says so.

use keelbox_enclave::Space;
use keelbox_sim::{Fleet, world::Site};

use crate::{SECOND, cut_both_ways, generations, heads, owner, play, play_in_zones, segments, until, write};

/// Well above a host's log and reserve, so that the room for a copy is what the stories say it is.
const TENANT_BYTES: u64 = 1 << 20;

pub fn fill(fleet: &mut Fleet, tenant: usize, tenant_bytes: u64) {
    let (name, host) = (fleet.names[tenant].clone(), owner(fleet, tenant));
    let filled = fleet.in_enclave(host, async move |enclave| {
        let session = enclave.tenant(&name).await.unwrap().session().await.unwrap();
        for key in 0..tenant_bytes / 8192 {
            let value = bytes::Bytes::from(vec![1; 8192]);
            let put = move |txn: &mut keelbox_enclave::Txn| {
                txn.put(Space::Extents, &key.to_be_bytes(), value.clone())
            };
            session.transact(put).await.unwrap();
        }
    });
    fleet.wait(filled).flatten().unwrap();
}

pub fn try_move(fleet: &mut Fleet, tenant: usize, host: Site) -> Result<(), String> {
    let (name, host) = (fleet.names[tenant].clone(), fleet.host_name(host));
    let moved = fleet.administer(async move |admin| admin.move_tenant(&name, &host).await);
    fleet.wait(moved).expect("the move ends").map_err(|error| error.to_string())
}

#[test]
fn a_move_to_a_host_that_is_too_small_is_refused_and_harms_nobody() {
    play(2, 1, 2, |fleet, hosts| {
        fill(fleet, 0, TENANT_BYTES);
        let disk = fleet.world.disk(hosts[1]).clone();
        disk.set_capacity(Some(disk.used_bytes() + TENANT_BYTES * 3 / 4));
        fleet.run_for(2 * SECOND);
        let before = generations(fleet);
        let refusal = try_move(fleet, 0, hosts[1]).unwrap_err();
        assert!(refusal.contains("has room for"), "{refusal}");
        fleet.run_for(5 * SECOND);
        assert_eq!(generations(fleet), before);
        disk.set_capacity(None);
        fleet.run_for(2 * SECOND);
        try_move(fleet, 0, hosts[1]).unwrap();
    });
}

#[test]
fn a_fleet_with_no_room_for_all_of_a_lost_hosts_copies_makes_those_that_fit_and_rests() {
    lose_a_host_with_little_room(TENANT_BYTES);
}

/// A copy may or may not fit here, and the log alone can take the room that was left for it.
#[test]
fn no_copy_fills_a_disk_on_which_the_log_is_as_large_as_a_tenant() {
    lose_a_host_with_little_room(TENANT_BYTES / 4);
}

fn lose_a_host_with_little_room(tenant_bytes: u64) {
    play_in_zones(6, 3, 6, |fleet, hosts| {
        (0..6).for_each(|tenant| fill(fleet, tenant, tenant_bytes));
        fleet.run_for(10 * SECOND);
        // Each has three tenants' copies, and room for one more.
        for disk in hosts.iter().map(|&host| fleet.world.disk(host)) {
            disk.set_capacity(Some(disk.used_bytes() + tenant_bytes * 9 / 4));
        }
        fleet.world.kill(hosts[0]);
        // A copy that moves on into its cell leaves room for another, so there can be a second round.
        let mut before = Vec::new();
        let rests = (0..4).any(|_| {
            for _ in 0..45 {
                fleet.run_for(SECOND);
                let is_full = |&host: &Site| {
                    let asked = fleet.in_enclave(host, async |enclave| enclave.env().store.stats().is_full);
                    fleet.wait(asked).flatten().unwrap()
                };
                assert!(!hosts[1..].iter().any(is_full));
            }
            std::mem::replace(&mut before, generations(fleet)) == before
        });
        assert!(rests && before[3..] == [1; 3], "{before:?}");
        let lost = fleet.host_name(hosts[0]);
        let has_copied = heads(fleet).iter().any(|head| {
            let holders = Vec::from_iter(head.descriptor().holders());
            holders.iter().any(|it| it.as_str() < "host-3")
                && holders.iter().any(|it| it.as_str() >= "host-3")
        } && !head.descriptor().mirrors.contains(&lost));
        assert!(has_copied || tenant_bytes < TENANT_BYTES);
        (0..6).for_each(|tenant| _ = write(fleet, tenant));
        // Only the lack of room has held the other copies back.
        hosts.iter().for_each(|&host| fleet.world.disk(host).set_capacity(None));
        until(fleet, |fleet| {
            heads(fleet).iter().all(|head| head.descriptor().holders().filter(|it| **it != lost).count() == 3)
        });
    });
}

#[test]
fn a_move_that_makes_no_headway_gives_up_in_time_and_can_be_repeated() {
    for is_cut_off in [false, true] {
        play(2, 1, 1, |fleet, hosts| {
            if is_cut_off {
                cut_both_ways(fleet, hosts[1], &fleet.replicas);
            } else {
                // The target can ask, and never gets the bytes.
                fleet.world.hang_disk(hosts[1], 80 * SECOND);
            }
            let began = fleet.world.now();
            let failure = try_move(fleet, 0, hosts[1]).unwrap_err();
            assert!(failure.contains("gave up") && fleet.world.now() - began < 25 * SECOND, "{failure}");
            fleet.world.net.mend_all();
            until(fleet, |fleet| try_move(fleet, 0, hosts[1]).is_ok());
            assert!(segments(fleet, hosts[1]) > 0);
        });
    }
}
