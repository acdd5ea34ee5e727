//! A region whose files never answer holds up only its own tenant, and only a few threads.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use keelbox_enclave::{Config, Enclave, Error, Session, Space};
use keelbox_fleet::Ports;
use keelbox_ledger::{Replica, ReplicaConfig};
use keelbox_machine::{Machine, System, memory::MemoryDisk};
use keelbox_seal::{Authority, LedgerLayout, Peer, ReplicaAddress, Role, Secret};
use parking_lot::{Condvar, Mutex};
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep, timeout};

const MAX_STUCK_THREADS: usize = 32;
/// With this many, the flood has reached the folder.
const FLOODED_THREADS: usize = 8;

/// The threads that are stuck in the tenant's folder, or `None` once it answers again.
type Stuck = Arc<(Mutex<Option<usize>>, Condvar)>;

/// Every write and sync in the folder of the tenant `hung` waits until this is dropped.
struct Hang(Stuck);

impl Hang {
    fn on(disk: &MemoryDisk) -> Self {
        let stuck = Arc::new((Mutex::new(Some(0)), Condvar::new()));
        let shared = stuck.clone();
        disk.before_each_step(move |_, path| {
            if path.iter().any(|part| part == "hung") {
                let mut threads = shared.0.lock();
                *threads = threads.map(|threads| threads + 1);
                shared.1.wait_while(&mut threads, |threads| threads.is_some());
            }
        });
        Self(stuck)
    }

    fn threads(&self) -> usize {
        self.0.0.lock().unwrap_or(0)
    }
}

impl Drop for Hang {
    fn drop(&mut self) {
        *self.0.0.lock() = None;
        self.0.1.notify_all();
    }
}

/// Counts a host's blocking jobs. A thread can also be stuck behind a lock that one in the folder holds.
struct Jobs {
    system: Arc<dyn System>,
    under_way: Arc<AtomicUsize>,
}

impl System for Jobs {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let under_way = self.under_way.clone();
        under_way.fetch_add(1, SeqCst);
        self.system.spawn_blocking(Box::new(move || {
            job();
            under_way.fetch_sub(1, SeqCst);
        }));
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.system.fill_random(bytes);
    }

    fn wall_time(&self) -> Duration {
        unreachable!("an enclave reads no wall clock")
    }

    fn sleep_exact(&self, until: Instant) -> BoxFuture<'static, ()> {
        self.system.sleep_exact(until)
    }
}

/// Host 0 owns two tenants, and host 1 is the only mirror of both.
struct Fleet {
    disks: [MemoryDisk; 2],
    jobs: [Arc<AtomicUsize>; 2],
    hung: Session,
    neighbour: Session,
    _nodes: (Replica, Vec<Enclave>, Ports),
}

async fn start() -> Fleet {
    let (machine, registry) = (MemoryDisk::new(9).machine(), &mut Registry::default());
    let authority = Authority::generate(&machine);
    let mut ports = Ports::new().unwrap();
    let address = format!("127.0.0.1:{}", ports.take().unwrap());
    let layout =
        LedgerLayout::spread(vec![ReplicaAddress { name: "ledger".into(), address: address.clone() }], 1, 1);
    let bundle = |role, name| authority.bundle(&machine, Peer::new(role, name), &layout, 2, &[]).unwrap();
    let ledger = ReplicaConfig::new(bundle(Role::Ledger, "ledger"), "/disk", address);
    Replica::format(&machine, &ledger.bundle, &ledger.disk).unwrap();
    let ledger = Replica::start(machine.clone(), ledger, registry).await.unwrap();
    let (disks, mut hosts) = ([0, 1].map(MemoryDisk::new), Vec::new());
    let jobs = [Arc::default(), Arc::default()];
    for ((disk, jobs), name) in disks.iter().zip(&jobs).zip(["host-0", "host-1"]) {
        let mut machine = disk.machine();
        machine.system = Arc::new(Jobs { system: machine.system, under_way: Arc::clone(jobs) });
        let config = Config::new(bundle(Role::Enclave, name), "/disk".into(), "127.0.0.1:0".into());
        hosts.push(Enclave::start(machine, config, registry).await.unwrap());
    }
    let (hung, neighbour) = (create(&hosts[0], "hung").await, create(&hosts[0], "neighbour").await);
    Fleet { disks, jobs, hung, neighbour, _nodes: (ledger, hosts, ports) }
}

async fn create(owner: &Enclave, name: &str) -> Session {
    let (name, secret) = (name.parse().unwrap(), Secret::generate(&Machine::os()));
    owner.create(&name, &secret, 1 << 30, vec!["host-1".parse().unwrap()]).await.unwrap();
    let session = owner.tenant(&name).await.unwrap().session().await.unwrap();
    put(&session).await.unwrap();
    session
}

async fn put(session: &Session) -> Result<(), Error> {
    session.transact(|txn| txn.put(Space::Records, b"key", "value".into())).await
}

async fn a_hung_region_on(host: usize) {
    let Fleet { disks, jobs, hung, neighbour, _nodes } = start().await;
    let hang = Hang::on(&disks[host]);
    let piece = Bytes::from(vec![7; 64 << 10]);
    let (flooder, flood) = (hung.clone(), piece.clone());
    // A small write is durable in the host's log. One that is too long for the log waits for the folder.
    assert_eq!(put(&hung).await, Ok(()));
    let long = Bytes::from(vec![8; 256 << 10]);
    let write = hung.submit(move |txn| txn.put(Space::Records, b"key", long.clone())).await;
    tokio::spawn(async move { join_all((0..400).map(|_| flooder.stage(flood.clone()))).await });
    while hang.threads() == 0 || jobs[host].load(SeqCst) < FLOODED_THREADS {
        sleep(Duration::from_millis(10)).await;
    }
    for _ in 0..20 {
        let upload = async {
            let blob = neighbour.stage(piece.clone()).await?;
            neighbour.transact(move |txn| txn.put_blob(Space::Records, b"large", blob.clone())).await
        };
        assert_eq!(put(&neighbour).await, Ok(()));
        assert_eq!(timeout(Duration::from_secs(20), upload).await, Ok(Ok(())));
    }
    assert!(matches!(write.await, Err(Error::TryAgain(_))));
    let stuck = jobs[host].load(SeqCst);
    assert!(stuck <= MAX_STUCK_THREADS, "{stuck} threads are stuck");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_region_that_hangs_on_its_owner_stops_no_neighbour() {
    a_hung_region_on(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_region_that_hangs_on_the_only_mirror_stops_no_neighbour() {
    a_hung_region_on(1).await;
}

/// B3054.
#[tokio::test(flavor = "multi_thread")]
async fn writes_are_admitted_only_as_far_as_the_disk_may_fall_behind() {
    const VALUE_BYTES: usize = 128 << 10;
    let Fleet { disks, hung, _nodes, .. } = start().await;
    let (_hang, value) = (Hang::on(&disks[0]), Bytes::from(vec![8; VALUE_BYTES]));
    let mut admitted = Vec::new();
    loop {
        let (key, value) = (admitted.len().to_be_bytes(), value.clone());
        let mut write = Box::pin(hung.submit(move |txn| txn.put(Space::Records, &key, value.clone())).await);
        if futures::poll!(&mut write).is_ready() {
            break;
        }
        admitted.push(write);
        assert!(admitted.len() <= (16 << 20) / VALUE_BYTES + 1);
    }
    assert!(!admitted.is_empty());
}
