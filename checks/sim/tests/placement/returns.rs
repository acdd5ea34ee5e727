//! Hosts that are away and come back, on links so slow that a copy outlasts a reboot, as it does at real sizes.

use keelbox_enclave::Space;
use keelbox_machine::memory::Loss;
use keelbox_sim::{Fleet, Request, world::Site};

use crate::{SECOND, generations, heads, owner, play_shape, until, zoned};

/// It takes 2 s to copy. A link has 4 MiB of refills under way, which must be a small part of a host's data.
const TENANT_BYTES: u64 = 4 << 20;
const LINK_BYTES_PER_SECOND: u64 = TENANT_BYTES / 2;

/// All the tenants are in the cell of the first three hosts, and stay on their hosts unless those fail.
fn play(hosts: usize, tenants: usize, bytes: u64, story: impl Fn(&mut Fleet, &[Site])) {
    let mut shape = zoned(hosts, 3, 0);
    (shape.region, shape.limits.scrub_period) = (Default::default(), std::time::Duration::from_secs(3600));
    shape.ballast_bytes = bytes.max(2 * TENANT_BYTES);
    play_shape(1, shape, |fleet, hosts| {
        for (tenant, &owner) in hosts[..3].iter().cycle().take(tenants).enumerate() {
            fleet.names.push(format!("t{tenant}").parse().unwrap());
            let (name, host) = (fleet.names[tenant].clone(), fleet.host_name(owner));
            let placed = fleet.administer(async move |admin| {
                admin.create(&name, 1 << 30, Some(&host)).await.unwrap();
                admin.move_tenant(&name, &host).await.unwrap();
            });
            fleet.wait(placed).unwrap();
            fill(fleet, tenant, bytes);
        }
        fleet.run_for(15 * SECOND);
        fleet.world.net.throttle(Some(LINK_BYTES_PER_SECOND));
        story(fleet, hosts);
        fleet.world.net.throttle(None);
    });
}

fn fill(fleet: &mut Fleet, tenant: usize, bytes: u64) {
    let (name, host) = (fleet.names[tenant].clone(), owner(fleet, tenant));
    let filled = fleet.in_enclave(host, async move |enclave| {
        let session = enclave.tenant(&name).await.unwrap().session().await.unwrap();
        for keys in Vec::from_iter(0..bytes / 8192).chunks(32).map(<[u64]>::to_vec) {
            let put = move |txn: &mut keelbox_enclave::Txn| {
                keys.iter().try_for_each(|key| {
                    txn.put(Space::Extents, &key.to_be_bytes(), bytes::Bytes::from(vec![1; 8192]))
                })
            };
            session.transact(put).await.unwrap();
        }
    });
    fleet.wait(filled).flatten().unwrap();
}

fn sent_to(fleet: &Fleet, hosts: &[Site]) -> u64 {
    hosts.iter().map(|&host| fleet.world.net.bytes_sent_to(host)).sum()
}

#[test]
fn hosts_that_return_from_a_power_cut_over_twenty_seconds_fence_each_tenant_once() {
    play(6, 3, TENANT_BYTES, |fleet, hosts| {
        let before = generations(fleet);
        hosts.iter().for_each(|&host| fleet.world.cut_power(host, Loss::All));
        for host in [0, 3, 4, 5, 1, 2] {
            fleet.run_for(4 * SECOND);
            fleet.restart(hosts[host]);
        }
        fleet.run_for(30 * SECOND);
        assert_eq!(generations(fleet), Vec::from_iter(before.iter().map(|generation| generation + 1)));
    });
}

#[test]
fn copying_stops_when_a_host_is_back_and_a_spare_does_not_keep_its_seat() {
    for hosts in [4, 6] {
        play(hosts, 24, TENANT_BYTES, |fleet, hosts| {
            let before = sent_to(fleet, &hosts[3..]);
            fleet.drain(hosts[0]);
            fleet.run_for(23 * SECOND);
            let is_home = |fleet: &mut Fleet| {
                heads(fleet).iter().all(|head| head.descriptor().holders().all(|it| it.as_str() < "host-3"))
            };
            assert!(!is_home(fleet), "no copy has begun");
            fleet.restart(hosts[0]);
            assert!(until(fleet, is_home) < 5 * SECOND);
            fleet.run_for(30 * SECOND);
            let copied = sent_to(fleet, &hosts[3..]) - before;
            assert!(is_home(fleet) && copied < 24 * TENANT_BYTES * 2 / 5, "{copied} bytes");
        });
    }
}

#[test]
fn with_two_hosts_lost_a_tenant_with_a_waiting_write_gets_its_copy_before_the_idle_ones() {
    const BYTES: u64 = 6 << 20;
    play(4, 12, 256 << 10, |fleet, hosts| {
        fleet.world.net.throttle(None);
        // The one that is written to is the largest, so nothing else would put it first.
        (0..12).for_each(|tenant| fill(fleet, tenant, BYTES + tenant as u64 * 8192));
        fleet.run_for(5 * SECOND);
        fleet.world.net.throttle(Some(BYTES / 2));
        hosts[..2].iter().for_each(|&host| fleet.world.cut_power(host, Loss::All));
        let first = until(fleet, |fleet| fleet.ask(hosts[2], 11, Request::Put(0)).is_ok());
        let all_take_writes = |fleet: &mut Fleet| {
            let reports = fleet.in_enclave(hosts[2], async |enclave| enclave.report());
            fleet
                .wait(reports)
                .flatten()
                .unwrap()
                .iter()
                .all(|it| it.state == keelbox_enclave::State::Serving)
        };
        let last = first + until(fleet, all_take_writes);
        assert!(first * 2 < last, "{first} ms, and the last {last} ms");
    });
}

/// The bytes of the tenants' files on a host's disk.
fn stored(fleet: &mut Fleet, host: Site) -> u64 {
    let names = fleet.names.clone();
    let bytes = fleet.in_enclave(host, async move |enclave| {
        names.iter().map(|name| enclave.env().store.files().folder_bytes(name)).sum::<u64>()
    });
    fleet.wait(bytes).flatten().unwrap()
}

/// Each piece takes 2 s. So a tenant that waits behind the others, in line or on the link, could seem stuck.
#[test]
fn a_link_of_half_a_megabyte_a_second_carries_only_bytes_that_are_stored() {
    const RATE: u64 = 500_000;
    for lost in [1, 2] {
        play(4, 24, TENANT_BYTES, |fleet, hosts| {
            fleet.world.net.throttle(Some(RATE));
            hosts[..lost].iter().for_each(|&host| fleet.world.cut_power(host, Loss::All));
            until(fleet, |fleet| stored(fleet, hosts[3]) > 0);
            (0..24).for_each(|tenant| _ = fleet.send(hosts[2], tenant, Request::Put(0)));
            fleet.run_for(60 * SECOND);
            let (bytes, carried) = (stored(fleet, hosts[3]), 60 * RATE * (3 - lost as u64));
            assert!(bytes > carried * 8 / 10, "{bytes} of {carried} bytes, with {lost} lost");
        });
    }
}

const LARGE_BYTES: u64 = 56 << 20;

/// No count of tenants changes for longer than the 200 s that the simulator's administrator waits.
#[test]
fn a_drain_shows_its_bytes_and_carries_on_while_they_move() {
    play(4, 1, LARGE_BYTES, |fleet, hosts| {
        fleet.world.net.throttle(Some(250_000));
        let (name, (shows, shown)) = (fleet.host_name(hosts[1]), std::sync::mpsc::channel());
        let drained = fleet.administer(async move |admin| {
            admin.drain(&name, |it| shows.send(it.uncopied_bytes).unwrap()).await
        });
        fleet.run_for(210 * SECOND);
        let left = shown.try_iter().last().unwrap();
        assert!((1..LARGE_BYTES / 4).contains(&left) && !drained.has_ended(), "{left} bytes");
        assert_eq!(fleet.wait(drained).unwrap().unwrap(), Default::default());
    });
}

#[test]
fn a_revocation_reads_one_copy_of_each_tenant_at_the_pace_of_a_refill() {
    play(4, 1, LARGE_BYTES, |fleet, hosts| {
        let (name, (shows, shown)) = (fleet.host_name(hosts[1]), std::sync::mpsc::channel());
        hosts.iter().for_each(|&host| fleet.world.set_disk_delay(host, 0));
        fleet.destroy(hosts[1]);
        let began = fleet.world.now();
        let revoked = fleet.administer(async move |admin| {
            admin.revoke(&name, false, false, |it| shows.send(it).unwrap()).await
        });
        fleet.wait(revoked).unwrap().unwrap();
        let (last, took) = (shown.try_iter().last().unwrap(), fleet.world.now() - began);
        assert_eq!((last.whole, last.tenants, last.read_bytes / LARGE_BYTES), (1, 1, 1));
        assert!(took >= 200, "{took} ms");
    });
}
