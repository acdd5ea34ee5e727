//! Hosts with many tenants, of which few have clients.

use std::{path::Path, time::Duration};

use keelbox_chain::Generation;
use keelbox_enclave::{Protocol, Route, State};
use keelbox_machine::memory::Snapshot;
use keelbox_sim::{Fleet, Request, Shape, world::Site};
use tokio::time::timeout;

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

#[test]
fn a_relay_that_has_read_the_head_spares_the_login_its_trip_but_only_for_that_generation() {
    let mut fleet = Fleet::start(1, zoned(4, 3, 1));
    let (hosts, name) = (fleet.hosts.clone(), fleet.names[0].clone());
    write(&mut fleet, 0);
    let mut newest_by = |host| {
        let name = name.clone();
        let routed = fleet.in_enclave(host, async move |enclave| {
            let Ok(Route::Relay(.., newest)) = enclave.route(&name, Protocol::Records).await else {
                panic!()
            };
            newest
        });
        fleet.wait(routed).flatten().unwrap()
    };
    assert_eq!(newest_by(hosts[1]), None, "a mirror does not ask the ledger");
    let newest = newest_by(hosts[3]).unwrap();

    fleet.replicas.clone().into_iter().for_each(|replica| fleet.world.kill(replica));
    let admitted = fleet.in_enclave(hosts[0], async move |enclave| {
        let tenant = enclave.tenant(&name).await.unwrap();
        let secret = tenant.session().await.unwrap().secret().as_str().to_owned();
        let admits = async |secret: &str, newest| {
            let login = timeout(Duration::from_millis(500), tenant.login_after(secret.as_bytes(), newest));
            matches!(login.await, Ok(Ok(_)))
        };
        let later = Generation { number: newest.number + 1, ..newest };
        [
            admits(&secret, Some(newest)).await,
            admits(&secret, Some(later)).await,
            admits(&secret, None).await,
            admits("wrong", Some(newest)).await,
        ]
    });
    assert_eq!(fleet.wait(admitted).flatten(), Some([true, false, false, false]));
}
