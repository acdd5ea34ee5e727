//! B3045: a zone is lost while every host has clients.

use std::time::Duration;

use super::{MINUTE, assert_as_new, model::Model};

const TENANT_BYTES: u64 = 1000;
const CALM: Duration = Duration::from_millis(35);
const PRESSED: Duration = Duration::from_millis(150);

/// The first zone is gone, and its tenants have been taken over. Fences count from here.
fn lose_a_zone(hosts: usize, wait: Duration) -> Model {
    let mut model = Model::in_zones(3, hosts, 133, TENANT_BYTES);
    model.wait = Some(CALM);
    model.run(15);
    (0..hosts).step_by(3).for_each(|host| model.cut_power(host));
    model.wait = Some(wait);
    model.run(3);
    assert_eq!(std::mem::take(&mut model.fences), hosts / 3 * 133);
    model
}

fn bring_it_back(model: &mut Model) {
    (0..model.hosts.len()).step_by(3).for_each(|host| model.start(host));
}

/// Returns the most fences of any second.
fn run(model: &mut Model, seconds: u32) -> usize {
    let second = |_| {
        let before = model.fences;
        model.run(1);
        model.fences - before
    };
    (0..seconds).map(second).max().unwrap()
}

fn with_copies(model: &Model, copies: usize) -> usize {
    (0..model.tenants.len()).filter(|&tenant| model.whole_copies(tenant) >= copies).count()
}

#[test]
fn a_zone_that_is_away_at_the_peak_costs_little_more_than_its_tenants_return() {
    for (seconds, copies_each) in [(27, 0..=0), (87, 10..=15)] {
        let mut model = lose_a_zone(30, PRESSED);
        let before = run(&mut model, seconds);
        bring_it_back(&mut model);
        let (most, copies) = (before.max(run(&mut model, 90)), model.copied_bytes / TENANT_BYTES);
        assert!(
            most <= 20 * 8 && copies_each.contains(&(copies / 20)),
            "{most} fences a second, {copies} copies"
        );
        assert_eq!(model.fences as u64, 10 * 133 + 2 * copies);
        assert_as_new(&mut model, 133);
    }
}

#[test]
fn a_zone_that_returns_in_mid_repair_is_sent_no_copy_again() {
    for seconds in [25, 35, 42] {
        let mut model = lose_a_zone(30, CALM);
        let before = run(&mut model, seconds);
        let at_return = model.copied_bytes / TENANT_BYTES;
        assert!((1..30 * 133).contains(&at_return));
        bring_it_back(&mut model);
        assert!(before.max(run(&mut model, 90)) <= 20 * 16);
        let copies = model.copied_bytes / TENANT_BYTES;
        assert!(copies <= at_return + 20 * 2, "{at_return} copies at the return, and then {copies}");
        assert_as_new(&mut model, 133);
    }
}

#[test]
fn the_repair_ends_however_long_clients_wait() {
    let mut model = lose_a_zone(30, Duration::from_secs(1));
    model.run(10 * MINUTE);
    assert_eq!((with_copies(&model, 3), model.copied_bytes), (30 * 133, 30 * 133 * TENANT_BYTES));
    model.run(3 * MINUTE);
    assert!(model.tenants.iter().all(|it| it.head.descriptor().holders().count() == 3));
}

#[test]
fn tenants_that_a_second_loss_leaves_with_one_copy_wait_for_no_turn() {
    let mut model = lose_a_zone(30, PRESSED);
    model.run(70);
    model.cut_power(1);
    model.run(4);
    assert_eq!(with_copies(&model, 2), 30 * 133);
}

/// B3511
#[test]
fn no_holder_is_dropped_in_favour_of_a_mirror_that_is_missed() {
    let mut model = Model::new(4, 133, TENANT_BYTES);
    model.wait = Some(CALM);
    model.run(15);
    model.drain(0);
    model.run(40);
    assert!(with_copies(&model, 4) > 100);
    model.vanish(3);
    model.run(1);
    let before = with_copies(&model, 3);
    model.run(10);
    assert_eq!(with_copies(&model, 3), before);
}
