//! A host that is started again must open its port within the mirrors' short grace, or they take its tenants.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use keelbox_enclave::Config;
use keelbox_machine::{Machine, Os, System};
use keelbox_seal::{Authority, LedgerLayout, Peer, ReplicaAddress, Role};

#[derive(Default)]
struct Watched {
    has_drawn: AtomicBool,
}

impl System for Watched {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        Os.spawn_blocking(job);
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.has_drawn.store(true, SeqCst);
        Os.fill_random(bytes);
    }

    fn wall_time(&self) -> Duration {
        Duration::ZERO
    }

    fn sleep_exact(&self, until: tokio::time::Instant) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Os.sleep_exact(until)
    }
}

/// A process's first random bytes take longer than that grace.
#[tokio::test]
async fn a_host_on_its_own_disk_listens_before_it_draws_randomness() {
    let (os, folder) = (Machine::os(), tempfile::tempdir().unwrap());
    let replicas = vec![ReplicaAddress { name: "ledger-0".into(), address: "127.0.0.1:1".into() }];
    let (authority, layout) = (Authority::generate(&os), LedgerLayout::spread(replicas, 1, 1));
    // Each start ends where it would listen, since that port is taken.
    let taken = os.net.listen("127.0.0.1:0").await.unwrap();
    let start = async |machine| {
        let host = Peer::new(Role::Enclave, "host-0");
        let bundle = authority.bundle(&os, host, &layout, 1, &["localhost".into()]).unwrap();
        let config = Config::new(bundle, folder.path().into(), taken.address());
        let error = keelbox_node::start(machine, config, &mut Default::default()).await.err().unwrap();
        assert!(error.to_string().starts_with("cannot listen"), "{error}");
    };
    start(os.clone()).await;
    let watched = Arc::new(Watched::default());
    start(Machine { system: watched.clone(), ..os.clone() }).await;
    assert!(!watched.has_drawn.load(SeqCst));
}
