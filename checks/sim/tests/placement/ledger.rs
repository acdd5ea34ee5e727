//! Faults of the ledger's leader and of any one clock. They cost writes a moment, and move no tenant.

use std::time::Duration;

use keelbox_sim::{
    Fleet, Request, Shape,
    world::{EPOCH, Millis, Site},
};

use crate::{SECOND, generations, play_seed, zoned};

const YEAR_SECONDS: i64 = 365 * 86_400;

fn leader(fleet: &mut Fleet) -> Site {
    let status = fleet.administer(async |admin| admin.ledger_status().await);
    let name = fleet.wait(status).unwrap().remove(0).leader.unwrap();
    *fleet.replicas.iter().find(|&&replica| fleet.world.name(replica) == name).unwrap()
}

/// Strikes the leader, and checks that each host's next write succeeds within `limit` and that nothing moves.
fn strike_leader(limit: Millis, strike: impl Fn(&mut Fleet, Site)) {
    for seed in 1..=3 {
        play_seed(seed, 3, 3, 3, |fleet, hosts| {
            // Followers are more patient for a while after the first election.
            fleet.run_for(10 * SECOND);
            let (before, leader) = (generations(fleet), leader(fleet));
            strike(fleet, leader);
            let began = fleet.world.now();
            let sent: Vec<_> = (0..3).map(|it| fleet.send(hosts[it], it, Request::Put(0))).collect();
            sent.into_iter().for_each(|sent| assert_eq!(fleet.answer(sent), Ok(())));
            assert!(fleet.world.now() - began <= limit, "seed {seed}: {} ms", fleet.world.now() - began);
            fleet.run_for(5 * SECOND);
            assert_eq!(generations(fleet), before);
            fleet.world.resume(leader, true);
        });
    }
}

// The limits leave room for the simulator's slow packets and disk jobs, and for followers that have learned of them.
#[test]
fn a_killed_leader_is_replaced() {
    strike_leader(400, |fleet, leader| fleet.world.kill(leader));
}

#[test]
fn a_hung_leader_is_replaced() {
    strike_leader(700, |fleet, leader| fleet.world.pause(leader));
}

#[test]
fn a_leader_that_reaches_no_host_hands_over() {
    for (inward, outward) in [(true, true), (true, false), (false, true)] {
        strike_leader(SECOND, |fleet, leader| {
            for &host in &fleet.hosts {
                inward.then(|| fleet.world.net.cut(host, leader));
                outward.then(|| fleet.world.net.cut(leader, host));
            }
        });
    }
}

/// B1980. It keeps its own tenants for a while, since their anchors get through, but it could fence no other.
#[test]
fn a_busy_host_that_misses_only_the_leader_is_handed_no_tenant() {
    for (deaf, well) in [(1, 2), (2, 1)] {
        crate::play_in_zones(3, 3, 3, |fleet, hosts| {
            fleet.run_for(10 * SECOND);
            let leader = leader(fleet);
            crate::cut_both_ways(fleet, hosts[deaf], &[leader]);
            for _ in 0..20 {
                fleet.run_for(SECOND / 10);
                assert_eq!(fleet.ask(hosts[deaf], deaf, Request::Put(0)), Ok(()));
            }
            fleet.drain(hosts[0]);
            let outage = crate::loses_its_tenants(fleet, hosts[0]);
            assert!(outage < SECOND, "{outage} ms");
            assert_eq!(crate::owner(fleet, 0), hosts[well]);
        });
    }
}

/// A host that starts asks for all its heads at once, and here they take a dozen round trips to arrive.
#[test]
fn a_leader_whose_long_answers_are_still_arriving_is_not_replaced() {
    const TENANTS: usize = 600;
    let mut fleet = Fleet::start(1, Shape { region: Default::default(), ..zoned(3, 3, TENANTS) });
    fleet.world.net.steady();
    fleet.replicas.iter().for_each(|&replica| fleet.world.net.set_distance(replica, 60));
    let (hosts, first) = (fleet.hosts.clone(), leader(&mut fleet));
    hosts.iter().for_each(|&host| fleet.world.kill(host));
    hosts.iter().for_each(|&host| fleet.restart(host));
    let began = fleet.world.now();
    while fleet.world.now() < began + 8 * SECOND {
        assert_eq!(leader(&mut fleet), first);
    }
    assert_eq!(fleet.ask_owner(TENANTS - 1, &[Request::Put(0)]), Ok(()));
}

#[test]
fn no_one_machines_clocks_move_the_time_that_a_tenant_is_told() {
    play_seed(1, 3, 3, 3, |fleet, hosts| {
        let mut newest = Duration::ZERO;
        let sites = [hosts[0]].into_iter().chain(fleet.replicas.clone());
        for (site, seconds) in sites.flat_map(|site| [(site, -YEAR_SECONDS), (site, YEAR_SECONDS), (site, 0)])
        {
            // The world sets a clock to a whole second.
            fleet.run_for(SECOND - fleet.world.now() % SECOND);
            if site != hosts[0] {
                fleet.world.jump_clock(site, 60 * SECOND);
            }
            fleet.world.skew_wall_clock(site, seconds);
            for pause in [0, 50, 300] {
                fleet.run_for(pause);
                let (name, asked) = (fleet.names[0].clone(), fleet.world.now());
                let now = fleet.in_enclave(hosts[0], async move |enclave| {
                    enclave.tenant(&name).await?.session().await?.now().await
                });
                let told = fleet.wait(now).flatten().unwrap().unwrap().since_epoch();
                // An idle process of the simulator sees its clock up to 10 ms late.
                let truth = asked - 20..=fleet.world.now() + 60;
                assert!(truth.contains(&((told - EPOCH).as_millis() as Millis)), "{told:?} in {truth:?}");
                assert!(told >= newest);
                newest = told;
            }
        }
    });
}

#[test]
fn with_no_leader_a_tenant_is_served_and_its_dead_mirror_is_replaced_later() {
    crate::play_in_zones(4, 3, 1, |fleet, hosts| {
        let (replicas, dead) = (fleet.replicas.clone(), fleet.host_name(hosts[1]));
        fleet.world.kill(hosts[1]);
        fleet.run_for(17 * SECOND);
        replicas.iter().for_each(|&replica| crate::cut_both_ways(fleet, replica, &replicas));
        for _ in 0..16 {
            fleet.run_for(SECOND / 2);
            let states = fleet.in_enclave(hosts[0], async |enclave| enclave.report()[0].state);
            assert_eq!(fleet.wait(states).flatten(), Some(keelbox_enclave::State::Serving));
        }
        fleet.world.net.mend_all();
        crate::until(fleet, |fleet| !fleet.head(0).unwrap().descriptor().mirrors.contains(&dead));
    });
}

/// B308. The hosts have yet to notice that the leader is gone.
#[test]
fn a_move_or_a_change_that_meets_a_lost_leader_is_taken_back_and_made_later() {
    for is_move in [true, false] {
        crate::play_in_zones(3, 3, 1, |fleet, hosts| {
            let (replicas, name, to) = (fleet.replicas.clone(), fleet.names[0].clone(), hosts[1]);
            let before = generations(fleet);
            let order = if is_move {
                let to = fleet.host_name(to);
                fleet.administer(async move |admin| admin.move_tenant(&name, &to).await.ok().map(drop))
            } else {
                fleet.in_enclave(hosts[0], async move |enclave| {
                    enclave
                        .amend(&name, keelbox_chain::FenceKind::Boot, |_, _| Ok(()))
                        .await
                        .map(drop)
                        .unwrap()
                })
            };
            let draining = fleet.in_enclave(hosts[0], async |enclave| {
                while enclave.report()[0].state == keelbox_enclave::State::Serving {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            });
            while !draining.has_ended() {
                fleet.tick();
            }
            replicas.iter().for_each(|&replica| crate::cut_both_ways(fleet, replica, &replicas));
            for _ in 0..20 {
                assert_eq!(fleet.ask(hosts[0], 0, Request::Put(0)), Ok(()));
                fleet.run_for(SECOND / 2);
            }
            fleet.world.net.mend_all();
            assert_eq!(fleet.wait(order), Some(Some(())));
            assert!(generations(fleet) > before && (crate::owner(fleet, 0) == to) == is_move);
        });
    }
}

/// Cuts the replicas apart so long after a move was ordered. Returns whether the leader has committed its fence, whether a
/// follower knows that, and whether the tenant is then served.
fn cut_a_move(after: Millis) -> (bool, bool, bool) {
    let fleet = &mut Fleet::start(1, zoned(3, 3, 1));
    let (replicas, hosts, name) = (fleet.replicas.clone(), fleet.hosts.clone(), fleet.names[0].clone());
    crate::write(fleet, 0);
    fleet.run_for(3 * SECOND);
    let (leader, to) = (leader(fleet), fleet.host_name(hosts[1]));
    let _order = fleet.administer(async move |admin| drop(admin.move_tenant(&name, &to).await));
    let draining = fleet.in_enclave(hosts[0], async |enclave| {
        while enclave.report()[0].state == keelbox_enclave::State::Serving {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
    while !draining.has_ended() {
        fleet.tick();
    }
    fleet.run_for(after);
    replicas.iter().for_each(|&replica| crate::cut_both_ways(fleet, replica, &replicas));
    fleet.run_for(200);
    let applied = fleet.status(leader).applied;
    let is_known = replicas.iter().any(|&it| it != leader && fleet.status(it).applied == applied);
    let has_verdict = fleet.in_enclave(hosts[1], async |enclave| {
        enclave.report().iter().any(|it| it.state == keelbox_enclave::State::Serving)
    });
    let has_verdict = fleet.wait(has_verdict).flatten().unwrap();
    let owner = hosts[usize::from(has_verdict)];
    let is_served = [Request::Get(0), Request::Put(0)].into_iter().all(|it| fleet.ask(owner, 0, it).is_ok());
    (has_verdict, is_known, is_served)
}

/// B308.
#[test]
fn a_fence_that_only_the_lost_leader_knows_to_be_committed_stops_no_tenant() {
    let mut untold = 0;
    for after in (0..400).step_by(2) {
        let (has_verdict, is_known, is_served) = cut_a_move(after);
        println!("{after} ms: verdict {has_verdict}, known {is_known}, served {is_served}");
        assert!(is_served || !has_verdict);
        untold += usize::from(has_verdict && !is_known);
        if has_verdict && is_known {
            break;
        }
    }
    assert!(untold > 0, "no cut came between the commit and the news of it");
}
