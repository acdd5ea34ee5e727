//! Hosts that mirror one tenant, on disks and a network in memory, with no ledger.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use keelbox_chain::{Descriptor, FenceKind, Head, HostName, Owner, Record, RunId, TenantId, Version};
use keelbox_ledger_client::{Client, ClientConfig};
use keelbox_machine::{
    Listener, Machine, Net, Os, Stream, System,
    memory::{Loss, MemoryDisk},
};
use keelbox_mirror::{Mirrors, Progress, Shipper};
use keelbox_region::{Config, Error, Folder, Pins, Region, Sealed, Space, Store};
use keelbox_seal::{Authority, LedgerLayout, Peer, ReplicaAddress, Role, TenantKey};
use keelbox_store::{Log, Persister};
use keelbox_wire::{Node, Services};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::{
    sync::{Notify, mpsc},
    task::JoinHandle,
    time::timeout,
};

pub const DISK: &str = "/disk";
pub const TENANT: TenantId = TenantId([7; 16]);
pub const KEY: [u8; 32] = [9; 32];
/// In the tests' own time, which passes only when nothing can run.
pub const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Default)]
struct Pipes(Mutex<BTreeMap<String, mpsc::UnboundedSender<Stream>>>);

struct Port(String, tokio::sync::Mutex<mpsc::UnboundedReceiver<Stream>>);

impl Net for Pipes {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let (arrive, arrivals) = mpsc::unbounded_channel();
        self.0.lock().insert(address.to_owned(), arrive);
        async move { Ok(Box::new(Port(address.to_owned(), arrivals.into())) as _) }.boxed()
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let (near, far) = tokio::io::duplex(64 << 10);
        let arrived = self.0.lock().get(address).and_then(|port| port.send(Box::new(far)).ok());
        async move { arrived.map(|()| Box::new(near) as _).ok_or(io::ErrorKind::ConnectionRefused.into()) }
            .boxed()
    }
}

impl Listener for Port {
    fn accept(&self) -> BoxFuture<'_, io::Result<Stream>> {
        async { self.1.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected.into()) }.boxed()
    }

    fn address(&self) -> String {
        self.0.clone()
    }
}

/// The real system, on which each blocking job starts this much later.
struct Delayed(Duration);

impl System for Delayed {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        if self.0.is_zero() {
            return Os.spawn_blocking(job);
        }
        tokio::spawn(tokio::time::sleep(self.0).map(|()| job()));
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        Os.fill_random(bytes);
    }

    fn wall_time(&self) -> Duration {
        Duration::ZERO
    }

    fn sleep_exact(&self, until: tokio::time::Instant) -> BoxFuture<'static, ()> {
        tokio::time::sleep_until(until).boxed()
    }
}

pub struct Process {
    pub mirrors: Mirrors,
    pub folder: Folder,
    pub store: Store,
    registry: Registry,
    log: Log,
    tasks: [JoinHandle<()>; 2],
}

impl Drop for Process {
    fn drop(&mut self) {
        self.tasks.iter().for_each(JoinHandle::abort);
        self.mirrors.stop();
    }
}

impl Process {
    fn begin(&self, head: &Head, folder: &Folder) -> Writer {
        let (opened, moved) = (folder.open(&head.version()).unwrap(), Arc::new(Notify::new()));
        let on_durable = moved.clone();
        let shipper =
            self.mirrors.ship(head, folder.files(), opened.needs(), move || on_durable.notify_one());
        let (region, sealed_key) =
            (opened.begin(head.generation().number, u64::MAX), head.descriptor().sealed_key.clone());
        Writer { region, shipper, mirrors: self.mirrors.clone(), moved, log: self.log.clone(), sealed_key }
    }

    pub fn counter(&self, name: &str) -> u64 {
        self.gauge(&format!("{name}_total"))
    }

    pub fn gauge(&self, name: &str) -> u64 {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).unwrap();
        let prefix = format!("mirror_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }
}

/// Host 0 creates the tenant, and hosts 1 and 2 are its mirrors.
pub struct Fleet {
    pub disks: [MemoryDisk; 3],
    /// How late each blocking job of a host starts, from its next boot.
    pub disk_delays: [Duration; 3],
    processes: [Option<Process>; 3],
    pub head: Head,
    key: TenantKey,
    authority: Authority,
    net: Arc<Pipes>,
    config: Config,
}

pub fn name(host: usize) -> HostName {
    format!("host-{host}").parse().unwrap()
}

fn owner(host: usize) -> Owner {
    Owner { host: name(host), address: name(host).to_string(), run: RunId(Machine::os().random()) }
}

impl Fleet {
    pub async fn start(config: Config) -> Self {
        let machine = Machine::os();
        let (authority, key, id) = (Authority::generate(&machine), TenantKey::from_bytes(KEY), TENANT);
        let descriptor = Descriptor {
            name: "tenant".parse().unwrap(),
            sealed_key: authority.keyring("any").seal_key(&machine, id, &key),
            sealed_secret: Bytes::new(),
            public_key: key.signing_key().public_key(),
            quota_bytes: u64::MAX,
            owner: owner(0),
            mirrors: vec![name(1), name(2)],
            former: Vec::new(),
            placement: Default::default(),
            grants: Default::default(),
            origin: None,
        };
        let head = Head::start(Record::create(id, descriptor, [0; 16], &key.signing_key())).unwrap();
        let (disks, processes, net) = ([0, 1, 2].map(MemoryDisk::new), Default::default(), Arc::default());
        let mut fleet =
            Self { disks, disk_delays: Default::default(), processes, head, key, authority, net, config };
        for host in 0..3 {
            fleet.boot(host).await;
        }
        fleet
    }

    pub fn host(&self, host: usize) -> &Process {
        self.processes[host].as_ref().expect("the host is up")
    }

    /// Stops a host, which loses all that it has not synced.
    pub async fn cut_power(&mut self, host: usize) {
        self.processes[host] = None;
        self.disks[host].power_cut(Loss::All);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }

    pub async fn boot(&mut self, host: usize) {
        self.processes[host] = Some(self.start_process(host, &self.disks[host], name(host).as_str()).await);
    }

    /// A second process of `host`, on an empty disk, which claims the first one's address and listens elsewhere.
    pub async fn boot_clone(&self, host: usize) -> Process {
        self.start_process(host, &MemoryDisk::new(3), "clone").await
    }

    async fn start_process(&self, host: usize, disk: &MemoryDisk, address: &str) -> Process {
        let system = Arc::new(Delayed(self.disk_delays[host]));
        let machine = Machine { net: self.net.clone(), system, ..disk.machine() };
        let identity = self.authority.identity(&machine, Peer::new(Role::Enclave, name(host).as_str()));
        let node = Node::new(machine.clone(), &identity, BTreeMap::new()).unwrap();
        let layout =
            LedgerLayout::spread(vec![ReplicaAddress { name: "none".into(), address: "none".into() }], 1, 1);
        let ledger = Client::start(machine.clone(), node.clone(), layout, ClientConfig::default());
        let store = Store::new(machine.clone(), Path::new(DISK), self.config.clone());
        store.check_space();
        let folder = store.folder(&self.head.descriptor().name, self.head.tenant(), &self.key);
        let (keys, mut registry) = (self.authority.keyring(owner(host).host.as_str()), Registry::default());
        let me = owner(host);
        let log = Log::new(store.files(), keys.clone(), me.run);
        let mirrors =
            Mirrors::new(machine.clone(), node.clone(), ledger, log.clone(), keys, me, &mut registry);
        // With no ledger, addresses come only from fences: here, those of another tenant.
        for other in 0..3 {
            let descriptor = Descriptor { owner: owner(other), ..self.head.descriptor().clone() };
            let fence = Record::create(TenantId([0; 16]), descriptor, [0; 16], &self.key.signing_key());
            mirrors.hold(&Head::start(fence).unwrap());
        }
        let mut services = Services::new();
        mirrors.register(&mut services);
        let port = tokio::spawn(node.serve(machine.net.listen(address).await.unwrap(), services));
        let tasks = [port, tokio::spawn(log.clone().run())];
        Process { mirrors, folder, store, registry, log, tasks }
    }

    pub fn fence(&mut self, kind: FenceKind, edit: impl FnOnce(&mut Descriptor)) {
        let mut descriptor = self.head.descriptor().clone();
        edit(&mut descriptor);
        self.head.advance(self.head.next_fence(kind, descriptor, [1; 16], &self.key.signing_key()));
    }

    /// Starts a generation on host 0.
    pub fn begin(&mut self) -> Writer {
        self.fence(FenceKind::Boot, |_| ());
        self.host(0).begin(&self.head, &self.host(0).folder)
    }

    /// Starts another tenant on host 0, which is never anchored.
    pub fn begin_neighbour(&self) -> Writer {
        let (id, owner) = (TenantId([8; 16]), self.host(0));
        let sealed_key = self.authority.keyring("any").seal_key(&Machine::os(), id, &self.key);
        let descriptor =
            Descriptor { name: "neighbour".parse().unwrap(), sealed_key, ..self.head.descriptor().clone() };
        let head = Head::start(Record::create(id, descriptor, [0; 16], &self.key.signing_key())).unwrap();
        owner.begin(&head, &owner.store.folder(&head.descriptor().name, id, &self.key))
    }

    /// Writes, waits for a mirror, anchors, and does the upkeep that follows.
    pub async fn write(&mut self, writer: &Writer, key: u32, value_bytes: usize) {
        writer.put(key, value_bytes);
        self.anchor(writer).await;
        if let Some(mut chore) = writer.region.chore(false) {
            loop {
                let step = chore.step().unwrap();
                writer.shipper.bulk(step.chunks).await;
                if step.done {
                    break;
                }
            }
            writer.shipper.settle().await;
            writer.region.finish(chore);
            self.anchor(writer).await;
        }
    }

    async fn anchor(&mut self, writer: &Writer) {
        if let Some(version) = writer.commit().await {
            self.anchor_when_mirrored(writer, version).await;
        }
    }

    pub async fn anchor_when_mirrored(&mut self, writer: &Writer, version: Version) {
        writer.until_durable(version).await;
        self.head.advance(self.head.anchor(version, &self.key.signing_key()));
        let dead = writer.region.published(version.number);
        writer.region.folder().remove(&dead).unwrap();
        writer.shipper.release(&dead);
    }

    /// Replays the log on `disk`, as any process that starts on it does.
    pub fn replay_on(&self, disk: &MemoryDisk) -> Store {
        self.replayer()(disk)
    }

    pub fn replayer(&self) -> impl Fn(&MemoryDisk) -> Store + use<> {
        let (config, keys) = (self.config.clone(), self.authority.keyring("any"));
        move |disk| {
            let store = Store::new(disk.machine(), Path::new(DISK), config.clone());
            store.check_space();
            Log::new(store.files(), keys.clone(), RunId([0xff; 16])).replay_into_folders();
            store
        }
    }

    /// Whether the anchored version would open whole on `host` after a power cut now.
    pub fn survives_on(&self, host: usize) -> bool {
        let store = self.replay_on(&self.disks[host].copy_after_power_cut(Loss::All));
        let folder = store.folder(&self.head.descriptor().name, self.head.tenant(), &self.key);
        folder.open(&self.head.version()).and_then(|opened| opened.verify_all()).is_ok()
    }

    /// Opens and heals by turns, as a boot does.
    pub async fn heal(&self, host: usize) -> Result<(), keelbox_mirror::HealError> {
        let Process { mirrors, folder, .. } = self.host(host);
        for _ in 0..100 {
            match folder.open(&self.head.version()).and_then(|opened| opened.verify_all()) {
                Err(Error::Mismatch(mismatch)) => mirrors.heal(&self.head, folder, &mismatch).await?,
                other => return other.map_err(|error| panic!("{error}")),
            }
        }
        panic!("healing does not end");
    }

    pub fn segments(&self, host: usize) -> Vec<PathBuf> {
        let mut files = self.disks[host].files(Path::new(DISK));
        files.retain(|file| file.extension().is_some_and(|extension| extension == "seg"));
        files
    }
}

pub struct Writer {
    pub region: Region,
    pub shipper: Shipper,
    mirrors: Mirrors,
    moved: Arc<Notify>,
    log: Log,
    sealed_key: Bytes,
}

impl Writer {
    pub fn put(&self, key: u32, value_bytes: usize) {
        let value = Bytes::from(vec![key as u8; value_bytes]);
        self.region
            .transact(&Pins::default(), &|txn| txn.put(Space::Records, &key.to_be_bytes(), value.clone()))
            .unwrap();
    }

    /// Seals a commit and ships it, and makes it durable on the owner as its committer does.
    pub async fn commit(&self) -> Option<Version> {
        let sealed = self.ship()?;
        let (mut persister, mut ended) = (Persister::new(self.log.clone()), Vec::new());
        persister.push(sealed.buffered.clone(), &self.sealed_key, ());
        persister.submit();
        persister.next(&mut ended).await;
        assert_eq!(ended, [((), Ok(()))]);
        self.region.sync_bulk(&sealed).unwrap();
        let own = sealed.chunks().iter().map(|chunk| (chunk.segment, chunk.offset..chunk.end()));
        let bulk = sealed.bulk.iter().map(|extent| (extent.segment, 0..extent.len));
        self.shipper.persisted(own.chain(bulk).collect()).unwrap();
        Some(sealed.version)
    }

    /// As [`commit`](Self::commit) on an owner whose disk does not answer.
    pub fn ship(&self) -> Option<Sealed> {
        let sealed = self.region.seal()?;
        self.shipper.commit(sealed.version.number, sealed.chunks(), &sealed.needs, &sealed.dropped, false);
        self.mirrors.send_commits(Duration::ZERO);
        Some(sealed)
    }

    pub fn is_durable(&self, version: Version) -> bool {
        self.shipper.durable().number() >= version.number
    }

    pub async fn until_durable(&self, version: Version) {
        while !self.is_durable(version) {
            let moved = timeout(PATIENCE, self.moved.notified()).await.is_ok();
            assert!(moved, "stuck at {:?}", self.shipper.progress().borrow());
        }
    }

    pub async fn until(&self, wanted: impl FnMut(&Progress) -> bool) {
        let mut progress = self.shipper.progress();
        let reached = timeout(PATIENCE, progress.wait_for(wanted)).await.is_ok();
        assert!(reached, "stuck at {:?}", progress.borrow());
    }
}
