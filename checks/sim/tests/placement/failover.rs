//! How soon tenants are back after each fault of a host, and the faults that must move none. Times are simulated.

use std::{io, time::Duration};

use keelbox_enclave::{Condition, Protocol, Route};
use keelbox_machine::memory::Loss;
use keelbox_sim::{
    Fleet, Request,
    world::{Millis, Site},
};
use rand::Rng;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::sleep,
};

use crate::{SECOND, cut_both_ways, generations, loses_its_tenants, owner, play_seed, until, write};

/// Plays `story` under several schedules, on hosts that own two tenants each.
fn play(hosts: usize, story: impl Fn(&mut Fleet, &[Site])) {
    (1..=3).for_each(|seed| play_seed(seed, hosts, 3, 2 * hosts, &story));
}

#[track_caller]
fn within(limit: Millis, took: Millis) {
    assert!(took <= limit, "it took {took} ms");
}

fn conditions(fleet: &mut Fleet, host: Site) -> Vec<Condition> {
    let conditions = fleet.in_enclave(host, async |enclave| enclave.env().conditions());
    fleet.wait(conditions).flatten().unwrap()
}

/// Checks that every tenant stays with its first owner for this long. One that moved would not be back so soon.
#[track_caller]
fn nothing_moves(fleet: &mut Fleet, hosts: &[Site], seconds: u32) {
    for _ in 0..seconds {
        let owners = Vec::from_iter((0..2 * hosts.len()).map(|tenant| owner(fleet, tenant)));
        assert_eq!(owners, [hosts, hosts].concat());
        fleet.run_for(SECOND);
    }
}

#[test]
fn a_killed_host_is_replaced_without_waiting_for_a_timeout() {
    play(3, |fleet, hosts| {
        // One straggling packet or slow job takes as long as the whole failover.
        fleet.world.net.steady();
        fleet.sites().into_iter().for_each(|site| fleet.world.steady_disk(site));
        fleet.run_for(200);
        fleet.world.kill(hosts[0]);
        within(200, loses_its_tenants(fleet, hosts[0]));
        fleet.run_for(SECOND);
        assert_eq!(conditions(fleet, hosts[1]), [Condition::Misses { host: fleet.host_name(hosts[0]) }]);
    });
}

#[test]
fn a_host_that_hangs_or_loses_power_is_replaced_within_a_second() {
    for hangs in [false, true] {
        play(3, |fleet, hosts| {
            if hangs {
                fleet.world.pause(hosts[0])
            } else {
                fleet.world.cut_power(hosts[0], Loss::All)
            }
            within(SECOND, loses_its_tenants(fleet, hosts[0]));
            fleet.world.resume(hosts[0], true);
        });
    }
}

#[test]
fn a_clone_does_not_delay_a_failover_whichever_of_the_two_hangs() {
    for clone_wins in [false, true] {
        play(3, |fleet, hosts| {
            let clone = fleet.start_clone(hosts[0], None);
            fleet.run_for(4 * SECOND);
            if !clone_wins {
                fleet.restart(hosts[0]);
                fleet.run_for(4 * SECOND);
            }
            let (hung, twin) = if clone_wins { (clone, hosts[0]) } else { (hosts[0], clone) };
            assert!(
                [hung, hosts[1]]
                    .iter()
                    .all(|&site| conditions(fleet, site).contains(&Condition::Cloned) == (site == hung))
            );
            fleet.world.pause(hung);
            let takes_a_write = |fleet: &mut Fleet, site| fleet.ask(site, 0, Request::Put(0)).is_ok();
            within(
                SECOND,
                until(fleet, |fleet| {
                    [twin, hosts[1], hosts[2]].into_iter().any(|it| takes_a_write(fleet, it))
                }),
            );
            fleet.world.resume(hung, true);
        });
    }
}

#[test]
fn the_last_holder_takes_over_with_a_spare_when_the_owner_and_a_mirror_lose_power() {
    for lost in 0..2 {
        play(4, |fleet, hosts| {
            let mirror = fleet.head(0).unwrap().descriptor().mirrors[lost].clone();
            for host in [hosts[0], fleet.site_of(&mirror).unwrap()] {
                fleet.world.cut_power(host, Loss::All);
            }
            within(1500, until(fleet, |fleet| owner(fleet, 0) != hosts[0]) + write(fleet, 0));
        });
    }
}

#[test]
fn the_takeover_names_a_spare_even_if_the_mirror_was_lost_a_heartbeat_after_the_owner() {
    play(4, |fleet, hosts| {
        let mirror = fleet.head(0).unwrap().descriptor().mirrors[1].clone();
        fleet.world.cut_power(hosts[0], Loss::All);
        fleet.run_for(100);
        fleet.world.cut_power(fleet.site_of(&mirror).unwrap(), Loss::All);
        within(SECOND, until(fleet, |fleet| owner(fleet, 0) != hosts[0]) + write(fleet, 0));
    });
}

#[test]
fn an_owner_that_loses_both_mirrors_turns_to_a_spare() {
    play(4, |fleet, hosts| {
        for mirror in fleet.head(0).unwrap().descriptor().mirrors.clone() {
            fleet.world.cut_power(fleet.site_of(&mirror).unwrap(), Loss::All);
        }
        let before = generations(fleet)[0];
        within(3 * SECOND, until(fleet, |fleet| generations(fleet)[0] > before) + write(fleet, 0));
        assert_eq!(owner(fleet, 0), hosts[0]);
    });
}

#[test]
fn a_host_that_is_cut_off_in_any_direction_loses_its_tenants_and_knows_it() {
    for from_ledger in [false, true] {
        for (out, back) in [(true, true), (true, false), (false, true)] {
            play(3, |fleet, hosts| {
                for &other in if from_ledger { &fleet.replicas } else { &hosts[1..] } {
                    let ways = [out.then_some((hosts[0], other)), back.then_some((other, hosts[0]))];
                    ways.into_iter().flatten().for_each(|(from, to)| fleet.world.net.cut(from, to));
                }
                within(2 * SECOND, loses_its_tenants(fleet, hosts[0]));
                fleet.run_for(SECOND / 2);
                let left = fleet.in_enclave(hosts[0], async |enclave| enclave.report().len());
                assert_eq!(fleet.wait(left), Some(Some(0)), "it still keeps clients waiting");
                let condition = if from_ledger {
                    Condition::CutOffFromLedger { group: 0 }
                } else {
                    Condition::CutOffFromHosts
                };
                within(3 * SECOND, until(fleet, |fleet| conditions(fleet, hosts[0]).contains(&condition)));
                fleet.world.net.mend_all();
                until(fleet, |fleet| conditions(fleet, hosts[0]).is_empty());
                fleet.run_for(2 * SECOND);
                assert_eq!([1, 2].map(|tenant| owner(fleet, tenant)), hosts[1..]);
            });
        }
    }
}

#[test]
fn a_host_that_is_stopped_hands_its_tenants_over_and_leaves_no_write_in_doubt() {
    play(3, |fleet, hosts| {
        for (tenant, &host) in hosts.iter().enumerate() {
            let writes: Vec<_> = (0..40).map(|_| fleet.send(host, tenant, Request::Put(0))).collect();
            fleet.drain(host);
            within(SECOND, until(fleet, |fleet| !fleet.world.is_up(host)));
            assert_ne!(owner(fleet, tenant), host);
            writes.into_iter().for_each(|write| assert_eq!(fleet.answer(write), Ok(())));
            fleet.restart(host);
            fleet.run_for(2 * SECOND);
        }
    });
}

#[test]
fn a_fleet_that_is_stopped_or_killed_and_started_again_moves_nothing() {
    for is_killed in [false, true] {
        play(4, |fleet, hosts| {
            for &host in hosts {
                if is_killed {
                    fleet.world.kill(host)
                } else {
                    fleet.drain(host)
                }
                fleet.run_for(15);
            }
            fleet.run_for(2 * SECOND);
            for &host in hosts {
                fleet.restart(host);
                fleet.run_for(SECOND);
            }
            nothing_moves(fleet, hosts, 3);
        });
    }
}

#[test]
fn a_host_that_is_killed_and_started_at_once_keeps_its_tenants() {
    play(3, |fleet, hosts| {
        fleet.world.kill(hosts[0]);
        fleet.run_for(20);
        fleet.restart(hosts[0]);
        nothing_moves(fleet, hosts, 7);
    });
}

#[test]
fn an_outage_that_ends_for_one_host_after_another_moves_nothing() {
    for is_total in [false, true] {
        play(3, |fleet, hosts| {
            let others = if is_total { fleet.sites() } else { fleet.replicas.clone() };
            hosts.iter().for_each(|&host| cut_both_ways(fleet, host, &others));
            fleet.run_for(10 * SECOND);
            for (mended, &host) in hosts.iter().enumerate() {
                for &other in fleet.replicas.iter().chain(&hosts[..mended]) {
                    fleet.world.net.mend(host, other);
                    fleet.world.net.mend(other, host);
                }
                fleet.run_for(2500);
            }
            nothing_moves(fleet, hosts, 3);
        });
    }
}

/// Every node stalls again and again, for up to twice the time-out of a healthy fleet.
#[test]
fn a_fleet_that_is_short_of_processor_moves_nothing() {
    play(4, |fleet, hosts| {
        let sites = fleet.sites();
        for round in 0..90 {
            let longest = (200 + 20 * round).min(800);
            let mut stalls: Vec<_> =
                sites.iter().map(|&site| (fleet.world.rng.random_range(1..longest), site)).collect();
            stalls.sort_unstable();
            sites.iter().for_each(|&site| fleet.world.pause(site));
            let began = fleet.world.now();
            for (length, site) in stalls {
                fleet.run_for(began + length - fleet.world.now());
                fleet.world.resume(site, true);
            }
            fleet.run_for(100);
            if round % 10 == 9 {
                nothing_moves(fleet, hosts, 1);
            }
        }
    });
}

/// As under a processor quota. Each pause is too short to stretch the time-out.
#[test]
fn hosts_that_run_for_a_quarter_of_each_heartbeat_fence_nothing() {
    play_seed(1, 3, 3, 6, |fleet, hosts| {
        let before = generations(fleet);
        for _ in 0..100 {
            hosts.iter().for_each(|&host| fleet.world.pause(host));
            fleet.run_for(75);
            hosts.iter().for_each(|&host| fleet.world.resume(host, true));
            fleet.run_for(25);
        }
        fleet.run_for(SECOND);
        assert_eq!(generations(fleet), before);
    });
}

#[test]
fn a_slow_disk_loses_its_tenants_unless_every_disk_is_as_slow() {
    play(3, |fleet, hosts| {
        hosts.iter().for_each(|&host| fleet.world.set_disk_delay(host, 200));
        nothing_moves(fleet, hosts, 8);
        hosts[1..].iter().for_each(|&host| fleet.world.set_disk_delay(host, 1));
        within(6 * SECOND, loses_its_tenants(fleet, hosts[0]));
        assert_eq!(conditions(fleet, hosts[0]), [Condition::SlowDisk]);
        fleet.world.set_disk_delay(hosts[0], 1);
        until(fleet, |fleet| owner(fleet, 0) == hosts[0]);
    });
}

/// Until the restarted owner has fenced, the head names its old run, which the ledger soon finds silent.
#[test]
fn a_tunnel_that_is_opened_as_its_owner_restarts_is_not_cut() {
    play(3, |fleet, hosts| {
        let replicas = fleet.replicas.clone();
        fleet.restart(hosts[0]);
        cut_both_ways(fleet, hosts[0], &replicas);
        let _echo = fleet.in_enclave(hosts[0], async |enclave| {
            let mut tunnels = enclave.relayed(Protocol::Records);
            let (mut tunnel, _) = tunnels.recv().await.unwrap();
            while let Ok(byte) = tunnel.read_u8().await {
                tunnel.write_u8(byte).await.unwrap();
                tunnel.flush().await.unwrap();
            }
        });
        fleet.run_for(50);
        let name = fleet.names[0].clone();
        let echoed = fleet.in_enclave(hosts[1], async move |enclave| {
            let Ok(Route::Relay(mut tunnel, ..)) = enclave.route(&name, Protocol::Records).await else {
                panic!("the tenant is elsewhere");
            };
            for byte in 0..60 {
                tunnel.write_u8(byte).await?;
                tunnel.flush().await?;
                assert_eq!(tunnel.read_u8().await?, byte);
                sleep(Duration::from_millis(100)).await;
            }
            io::Result::Ok(())
        });
        fleet.run_for(250);
        fleet.world.net.mend_all();
        fleet.wait(echoed).flatten().unwrap().unwrap();
        assert_eq!(owner(fleet, 0), hosts[0]);
    });
}

/// The spare must take the place of the lost host, and not that of the slow one.
#[test]
fn a_spare_stands_in_at_once_when_one_holder_dies_and_another_has_a_slow_disk() {
    for (dead, slow) in [(0, 1), (0, 2), (1, 2), (2, 1)] {
        play(4, |fleet, _| {
            let head = fleet.head(0).unwrap();
            let holders = Vec::from_iter(head.descriptor().holders().map(|it| fleet.site_of(it).unwrap()));
            fleet.world.set_disk_delay(holders[slow], 3 * SECOND);
            until(fleet, |fleet| conditions(fleet, holders[slow]).contains(&Condition::SlowDisk));
            fleet.run_for(SECOND);
            fleet.world.kill(holders[dead]);
            let name = fleet.host_name(holders[dead]);
            let is_replaced = |fleet: &mut Fleet| {
                let head = fleet.head(0).unwrap();
                head.descriptor().owner.host != name && !head.descriptor().mirrors.contains(&name)
            };
            let limit = if dead == 0 { SECOND } else { 3 * SECOND };
            within(limit, until(fleet, is_replaced) + write(fleet, 0));
            fleet.world.set_disk_delay(holders[slow], 1);
        });
    }
}

/// After the mirror's restart the ledger lists its clone, which has been heard for longer.
#[test]
fn an_owner_that_can_dial_no_mirror_is_replaced_beside_a_mirrors_lost_clone() {
    play(3, |fleet, hosts| {
        let clone = fleet.start_clone(hosts[1], None);
        cut_both_ways(fleet, clone, hosts);
        fleet.run_for(4 * SECOND);
        fleet.world.kill(hosts[1]);
        fleet.run_for(6 * SECOND);
        fleet.restart(hosts[1]);
        fleet.run_for(4 * SECOND);
        hosts[1..].iter().for_each(|&mirror| fleet.world.net.cut(mirror, hosts[0]));
        within(3 * SECOND, until(fleet, |fleet| owner(fleet, 0) != hosts[0]));
    });
}

#[test]
fn an_order_behind_a_stuck_write_stops_no_read_of_another_key() {
    for (only_disks_hang, write_after) in
        [(false, 0), (true, 0), (false, 10), (false, 20), (false, 30), (true, 20), (true, 30)]
    {
        let shape = keelbox_sim::Shape { clients: 0, ..crate::zoned(3, 3, 1) };
        crate::play_shape(1, shape, |fleet, hosts| {
            fleet.run_for(3 * SECOND);
            for &mirror in &hosts[1..] {
                if only_disks_hang {
                    fleet.world.hang_disk(mirror, 9 * SECOND)
                } else {
                    fleet.world.pause(mirror)
                }
            }
            let (name, began) = (fleet.names[0].clone(), fleet.world.now());
            let ordered = fleet.in_enclave(hosts[0], async move |enclave| {
                sleep(Duration::from_millis(20)).await;
                enclave.amend(&name, keelbox_chain::FenceKind::Boot, |_, _| Ok(())).await
            });
            fleet.run_for(write_after);
            fleet.send(hosts[0], 0, Request::Put(0));
            while fleet.world.now() < began + 7 * SECOND {
                fleet.run_for(100);
                assert_eq!(
                    fleet.ask(hosts[0], 0, Request::Get(2)),
                    Ok(()),
                    "{only_disks_hang}, {write_after}"
                );
            }
            fleet.wait(ordered).flatten().unwrap().unwrap();
            hosts[1..].iter().for_each(|&mirror| fleet.world.resume(mirror, true));
        });
    }
}
