//! Hosts with many tenants, of which few have clients.

use std::path::Path;

use keelbox_enclave::{Protocol, State};
use keelbox_machine::memory::Snapshot;
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{SECOND, owned_by, owner, segments, until, write, zoned};

const OWNED: usize = 400;

/// Returns the first host's tenant whose name comes last, and so is last in every line.
fn start() -> (Fleet, Vec<Site>, usize) {
    let mut fleet = Fleet::start(1, Shape { region: Default::default(), ..zoned(3, 3, 3 * OWNED) });
    fleet.run_for(9 * SECOND);
    let last = (0..3 * OWNED).step_by(3).max_by_key(|&tenant| &fleet.names[tenant]).unwrap();
    write(&mut fleet, last);
    fleet.run_for(4 * SECOND);
    let hosts = fleet.hosts.clone();
    assert_eq!(owner(&mut fleet, last), hosts[0]);
    (fleet, hosts, last)
}

fn serving(fleet: &mut Fleet, host: Site) -> usize {
    let count = fleet.in_enclave(host, async |enclave| {
        enclave.tenants().iter().filter(|tenant| tenant.state() == Some(State::Serving)).count()
    });
    fleet.wait(count).flatten().unwrap_or(0)
}

#[test]
fn a_tenant_whose_client_waits_is_taken_over_before_the_idle_ones() {
    let (mut fleet, hosts, last) = start();
    fleet.world.kill(hosts[0]);
    // It is this tenant's second mirror, and so has to tell the first.
    let second = fleet.head(last).unwrap().descriptor().mirrors[1].clone();
    let (relay, name) = (fleet.site_of(&second).unwrap(), fleet.names[last].clone());
    let routed =
        fleet.in_enclave(relay, async move |enclave| enclave.route(&name, Protocol::Records).await.is_ok());
    assert_eq!(fleet.wait(routed).flatten(), Some(true));
    let taken = serving(&mut fleet, hosts[1]) + serving(&mut fleet, hosts[2]) - 2 * OWNED;
    assert!(taken < OWNED / 2, "{taken} were taken first");

    assert!(until(&mut fleet, |fleet| owned_by(fleet, hosts[0]) == 0) < 2 * SECOND);
    assert!(owned_by(&mut fleet, hosts[1]).abs_diff(owned_by(&mut fleet, hosts[2])) < OWNED / 5);
    assert_eq!(fleet.ask_owner(last, &[Request::Get(0), Request::Put(0)]), Ok(()));
}

#[test]
fn an_idle_tenants_lost_files_are_still_noticed_on_its_owner_and_on_a_mirror() {
    let (mut fleet, hosts, last) = start();
    for &host in &hosts[..2] {
        fleet.run_for(10 * SECOND);
        let folder = Path::new("/disk/tenants").join(fleet.names[last].as_str());
        assert!(segments(&fleet, host) > 0);
        fleet.world.disk(host).rewind(&Snapshot::default(), &folder);
        assert!(until(&mut fleet, |fleet| segments(fleet, host) > 0) < 20 * SECOND);
    }
}
