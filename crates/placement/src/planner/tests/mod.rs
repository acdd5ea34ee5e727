//! The planner alone, at sizes that no test of whole hosts can reach.

mod model;
mod repairs;

use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};

use self::model::{Model, host_name};

/// With 133 of them to each owner, a host holds 1.2 TB, which take 77 minutes to copy.
const TENANT_BYTES: u64 = 3_000_000_000;
const HOST_BYTES: u64 = 399 * TENANT_BYTES;
const MINUTE: u32 = 60;

/// How many tenants of the first cell have this many whole copies, or more.
fn with_copies(model: &Model, copies: usize) -> usize {
    (0..399).filter(|&tenant| model.whole_copies(tenant) >= copies).count()
}

/// Checks that each tenant is on the hosts that it was created on, and that nothing more happens.
#[track_caller]
fn assert_as_new(model: &mut Model, tenants_per_host: usize) {
    let before = (model.fences, model.copied_bytes);
    println!("{} fences, {} MB copied", before.0, before.1 / 1_000_000);
    model.run(15);
    assert_eq!((model.fences, model.copied_bytes), before);
    for (tenant, chain) in model.tenants.iter().enumerate() {
        let (home, mut holders) =
            (tenant / tenants_per_host, Vec::from_iter(chain.head.descriptor().holders().cloned()));
        holders.sort();
        assert_eq!(
            (model.owner(tenant), holders),
            (home, [0, 1, 2].map(|it| host_name(home / 3 * 3 + it)).to_vec())
        );
    }
}

fn restart_everything(model: &mut Model, seconds: usize) {
    let mut hosts = Vec::from_iter(0..model.hosts.len());
    hosts.iter().for_each(|&host| model.cut_power(host));
    model.run(10);
    hosts.shuffle(&mut SmallRng::seed_from_u64(1));
    for second in 0..=seconds {
        let is_due = |(turn, _): &(usize, &usize)| turn * seconds / (hosts.len() - 1) == second;
        hosts.iter().enumerate().filter(is_due).for_each(|(_, &host)| model.start(host));
        model.run(1);
    }
}

#[test]
fn a_fleet_that_returns_from_a_power_cut_copies_nothing_and_fences_each_tenant_once() {
    for (hosts, seconds) in [(3, 20), (30, 90), (300, 20)] {
        let mut model = Model::new(hosts, 133, TENANT_BYTES);
        // A host's boots take 13 s.
        model.boots_per_tick = 1;
        restart_everything(&mut model, seconds);
        model.run(15);
        assert_as_new(&mut model, 133);
        assert_eq!((model.copied_bytes, model.fences), (0, hosts * 133));
    }
}

#[test]
fn hosts_that_reboot_are_not_copied() {
    for (hosts, seconds) in [(301, 25), (7, 8 * MINUTE)] {
        let (mut model, rebooted) = (Model::new(hosts, 133, TENANT_BYTES), (0..hosts - 1).step_by(31));
        rebooted.clone().for_each(|host| model.cut_power(host));
        model.run(seconds);
        rebooted.clone().for_each(|host| model.start(host));
        model.run(15);
        assert_as_new(&mut model, 133);
        assert_eq!((model.copied_bytes, model.fences), (0, rebooted.count() * 2 * 133));
    }
}

#[test]
fn a_host_that_was_told_to_stop_is_waited_for_longer_than_one_that_vanished_and_a_failed_disk_least() {
    let wait = |fault: fn(&mut Model)| {
        let mut model = Model::new(4, 133, TENANT_BYTES);
        fault(&mut model);
        (0..20).find(|_| {
            model.run(MINUTE);
            model.copied_bytes > 0
        })
    };
    assert_eq!(wait(|model| model.process(0).vitals.is_disk_failing = true), Some(0));
    assert_eq!(wait(|model| model.cut_power(0)), Some(9));
    let stop = |model: &mut Model| {
        model.process(0).vitals.is_leaving = true;
        model.run(1);
        model.cut_power(0);
    };
    assert!(matches!(wait(stop), Some(14 | 15)));
}

#[test]
fn copying_stops_when_the_host_is_back() {
    for (hosts, lost, seconds) in [(6, 1, 15 * MINUTE), (7, 1, 15 * MINUTE), (6, 2, MINUTE), (8, 2, MINUTE)] {
        let mut model = Model::new(hosts, 133, TENANT_BYTES);
        (0..lost).for_each(|host| model.cut_power(host));
        model.run(seconds);
        let at_return = model.copied_bytes;
        (0..lost).for_each(|host| model.start(host));
        model.run(12 * MINUTE);
        assert_as_new(&mut model, 133);
        assert!(at_return > 0 && model.copied_bytes - at_return < HOST_BYTES / 500);
    }
}

#[test]
fn a_host_that_stays_away_has_each_copy_made_once_at_the_pace_of_the_link() {
    for hosts in [6, 7] {
        let mut model = Model::new(hosts, 133, TENANT_BYTES);
        model.cut_power(0);
        model.run(90 * MINUTE);
        assert_eq!((with_copies(&model, 3), model.copied_bytes), (399, HOST_BYTES));
        assert_eq!(model.fences, 133 + 2 * 399);
    }
}

#[test]
fn with_two_hosts_lost_no_tenant_is_given_a_third_copy_while_others_wait_for_a_second() {
    let mut model = Model::new(6, 133, TENANT_BYTES);
    (0..2).for_each(|host| model.cut_power(host));
    model.run(70 * MINUTE);
    assert_eq!(model.fences, 399);
    model.run(8 * MINUTE);
    assert_eq!(with_copies(&model, 2), 399);
    model.run(80 * MINUTE);
    assert_eq!((with_copies(&model, 3), model.copied_bytes), (399, 2 * HOST_BYTES));
}

#[test]
fn no_tenant_is_stopped_for_a_fence_while_there_is_no_leader() {
    let mut model = Model::new(4, 133, 1000);
    model.cut_power(0);
    model.run(2);
    model.has_leader = false;
    model.run(MINUTE);
    model.has_leader = true;
    model.run(5);
    assert_eq!(with_copies(&model, 3), 399);
}

#[test]
fn ten_thousand_copies_cost_no_look_at_rest_or_while_a_host_is_waited_for() {
    let mut model = Model::new(4, 3333, 100_000_000);
    model.cut_power(0);
    assert_eq!(model.looks.take(), 0);
    model.run(2);
    assert!((0..3333).all(|tenant| model.owner(tenant) != 0));
    assert!(model.looks.take() <= 2 * 3333);
    model.run(5 * MINUTE);
    assert_eq!((model.looks.take(), model.fences), (0, 3333));
    let tenants = &model.process(1).planner.view().tenants;
    assert!(tenants.held.len() == 9999 && tenants.held.iter().count() + tenants.owned.iter().count() < 10);
}

/// B2481
#[test]
fn a_tenant_that_comes_to_a_host_is_offered_only_for_faults_that_follow() {
    for faults in [1, 3] {
        let mut model = Model::new(3, 1, TENANT_BYTES);
        (0..faults).for_each(|_| model.fail_folder(0, 1));
        model.run(2);
        model.move_to(0, 1);
        model.run(2);
        assert_eq!((model.owner(0), model.fences), (1, 1));
        (0..faults).for_each(|_| model.fail_folder(0, 1));
        model.run(2);
        assert_ne!(model.owner(0), 1);
    }
}

/// B3060.
#[test]
fn hosts_that_are_all_on_the_brink_of_full_hand_nothing_round() {
    let mut model = Model::new(3, 10, 1000);
    let fill = |model: &mut Model, full: &[usize]| {
        for host in 0..3 {
            let vitals = &mut model.process(host).vitals;
            (vitals.is_disk_full, vitals.room_bytes) = (full.contains(&host), 0);
        }
    };
    fill(&mut model, &[0, 1, 2]);
    model.run(2);
    for turn in 0..30 {
        fill(&mut model, &[turn % 3, (turn + 1) % 3]);
        model.run(3);
    }
    assert_eq!(model.fences, 0);
    fill(&mut model, &[0]);
    model.run(12);
    assert!((0..30).all(|tenant| model.owner(tenant) != 0));
}
