//! A host boots all its tenants again after an outage of the ledger, on a path that stays narrow.

use keelbox_enclave::{Space::Records, State};
use keelbox_sim::{
    Fleet, Request, Shape,
    world::{Conditions, Millis},
};

use crate::{SECOND, generations};

const TENANTS: usize = 800;
const CLEAN: Conditions = Conditions { delay: 15, loss: 0.0, bytes_per_second: None };
const NARROW: Conditions = Conditions { bytes_per_second: Some(40_000), ..CLEAN };

/// Every tenant's generation has ended for want of the ledger, which is back on such a path.
fn after_an_outage(path: Conditions) -> (Fleet, Vec<u64>) {
    let shape =
        Shape { hosts: 1, copies: 1, tenants: TENANTS, region: Default::default(), ..Shape::default() };
    let mut fleet = Fleet::start(1, shape);
    let (host, net, before) = (fleet.hosts[0], fleet.world.net.clone(), generations(&mut fleet));
    for &replica in &fleet.replicas {
        net.set_path(host, replica, path);
        net.cut(host, replica);
        net.cut(replica, host);
    }
    fleet.in_enclave(host, async |enclave| {
        for tenant in enclave.tenants() {
            let session = tenant.session().await.unwrap();
            tokio::spawn(async move {
                session.transact(|txn| txn.put(Records, b"k", "v".into()).map(drop)).await
            });
        }
    });
    fleet.run_for(10 * SECOND);
    assert_eq!(serving(&mut fleet), 0);
    net.reset(host);
    net.mend_all();
    (fleet, before)
}

fn serving(fleet: &mut Fleet) -> usize {
    let count = fleet.in_enclave(fleet.hosts[0], async |enclave| {
        enclave.tenants().iter().filter(|tenant| tenant.state() == Some(State::Serving)).count()
    });
    fleet.wait(count).flatten().unwrap()
}

/// How many are served after each `step`, until all are. Each step must add some.
fn progress(fleet: &mut Fleet, step: Millis) -> Vec<usize> {
    let mut counts = vec![serving(fleet)];
    while counts.last() < Some(&TENANTS) {
        fleet.run_for(step);
        counts.push(serving(fleet));
        assert!(counts.is_sorted_by(|before, after| before < after), "{counts:?}");
    }
    counts
}

/// B3046.
#[test]
fn boots_go_on_steadily_on_a_narrow_path_and_one_with_a_client_goes_first() {
    let (mut fleet, before) = after_an_outage(NARROW);
    fleet.run_for(5 * SECOND);
    let host = fleet.hosts[0];
    let waiting = fleet.in_enclave(host, async |enclave| {
        Vec::from_iter(
            enclave.tenants().iter().filter(|it| it.generation().is_none()).map(|it| it.name().clone()),
        )
    });
    let waiting = fleet.wait(waiting).flatten().unwrap();
    for name in waiting.iter().step_by(waiting.len() / 2) {
        let tenant = fleet.names.iter().position(|it| it == name).unwrap();
        assert!(fleet.run_until(|fleet| fleet.ask(host, tenant, Request::Get(0)).is_ok()));
    }
    let counts = progress(&mut fleet, 4 * SECOND);
    assert!((1..TENANTS / 2).contains(&counts[0]), "{counts:?}");
    let fenced_once = Vec::from_iter(before.iter().map(|it| it + 1));
    assert_eq!(generations(&mut fleet), fenced_once);
}

#[test]
fn boots_are_soon_at_full_pace_on_a_wide_path() {
    let (mut fleet, _) = after_an_outage(CLEAN);
    let counts = progress(&mut fleet, 2 * SECOND);
    assert!(counts.len() <= 3, "{counts:?}");
}
