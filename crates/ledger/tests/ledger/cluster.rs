//! A ledger in one process, whose replicas a test can kill, cut off and tamper with.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::{TryStreamExt, future::join_all};
use keelbox_chain::{Head, Owner, Record, Rejection, RunId};
use keelbox_ledger::{Replica, ReplicaConfig, Writer};
use keelbox_ledger_client::{Client, ClientConfig, ReplicaState, ReplicaStatus, Verdict};
use keelbox_machine::{
    Machine,
    memory::{Loss, MemoryDisk},
};
use keelbox_seal::{Authority, LedgerLayout, Peer, ReplicaAddress, Revocation, Role};
use keelbox_wire::Node;
use prometheus_client::registry::Registry;
use tokio::time::{sleep, timeout};

use crate::net::{Network, Plug, Threads};

pub const DISK: &str = "/disk";
/// On the paused clock, far longer than anything that works takes.
pub const PATIENCE: Duration = Duration::from_secs(30);

pub struct Cluster {
    pub net: Network,
    pub layout: LedgerLayout,
    pub members: Vec<Member>,
    pub client: Client,
    authority: Authority,
}

pub struct Member {
    pub name: String,
    pub disk: MemoryDisk,
    pub threads: Threads,
    pub config: ReplicaConfig,
    pub running: Option<Running>,
}

pub struct Running {
    pub replica: Replica,
    pub registry: Registry,
    plug: Plug,
}

pub fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    timeout(PATIENCE, future).await.expect("the ledger answers")
}

pub async fn never<T: std::fmt::Debug>(future: impl Future<Output = T>) {
    timeout(seconds(10), future).await.expect_err("the ledger must not answer");
}

pub async fn until(mut holds: impl FnMut() -> bool) {
    soon(async {
        while !holds() {
            sleep(millis(10)).await;
        }
    })
    .await;
}

pub fn rejected(winner: &Writer, why: Rejection) -> Verdict {
    Verdict::Rejected { head: Some(winner.head.clone()), why }
}

impl Cluster {
    /// Three replicas of one group, with small files.
    pub async fn new() -> Self {
        Self::with(3, 1, |_| ()).await
    }

    pub async fn with(replicas: usize, groups: usize, edit: impl Fn(&mut ReplicaConfig)) -> Self {
        Self::laid_out(replicas, groups, replicas, edit).await
    }

    pub async fn laid_out(
        replicas: usize,
        groups: usize,
        group_size: usize,
        edit: impl Fn(&mut ReplicaConfig),
    ) -> Self {
        drop(
            tracing_subscriber::fmt()
                .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
                .with_test_writer()
                .try_init(),
        );
        let (machine, net) = (Machine::os(), Network::default());
        let place =
            |number| ReplicaAddress { name: format!("ledger-{number}"), address: format!("at-{number}:1") };
        let layout = LedgerLayout::spread((0..replicas).map(place).collect(), groups, group_size);
        let authority = Authority::generate(&machine);
        let member = |(seed, place): (u64, &ReplicaAddress)| {
            let peer = Peer::new(Role::Ledger, &place.name);
            let bundle = authority.bundle(&machine, peer, &layout, 1, &["localhost".to_owned()]).unwrap();
            let disk = MemoryDisk::new(seed);
            Replica::format(&disk.machine(), &bundle, Path::new(DISK)).unwrap();
            let mut config =
                ReplicaConfig { volume_bytes: 32 << 10, ..ReplicaConfig::new(bundle, DISK, &place.address) };
            edit(&mut config);
            Member { name: place.name.clone(), disk, threads: Threads::default(), config, running: None }
        };
        let members = (0..).zip(&layout.replicas).map(member).collect();
        let client =
            connect(&net, &authority, &layout, Peer::new(Role::Enclave, "host"), ClientConfig::default());
        let mut cluster = Self { net, layout, members, client, authority };
        cluster.start_all().await;
        cluster.settled().await;
        cluster
    }

    pub fn connect(&self, role: Role, name: &str, config: ClientConfig) -> Client {
        connect(&self.net, &self.authority, &self.layout, Peer::new(role, name), config)
    }

    /// The owner of every tenant starts again, and has no landmarks.
    pub fn forget(&mut self) {
        self.client = self.connect(Role::Enclave, "host", ClientConfig::default());
    }

    /// Another process of the host that owns every tenant, with a `place` of its own in the network.
    pub fn owner_at(&self, place: &str) -> Client {
        let node = node_at(place, &self.net, &self.authority, Peer::new(Role::Enclave, "host"));
        start_client(node, Role::Enclave, &self.layout, ClientConfig::default())
    }

    pub fn revocation(&self, signer: Role, host: &str) -> Revocation {
        let signer = self.authority.identity(&Machine::os(), Peer::new(signer, "signer"));
        Revocation::sign(&signer, host.parse().unwrap()).unwrap()
    }

    pub fn node(&self, peer: Peer) -> Node {
        node(&self.net, &self.authority, peer)
    }

    /// A run of an enclave.
    pub fn host(&self, name: &str, run: u8) -> (Owner, Client) {
        let owner = Owner { host: name.parse().unwrap(), address: String::new(), run: RunId([run; 16]) };
        let config = ClientConfig { presence: Some(owner.clone()) };
        (owner, self.connect(Role::Enclave, name, config))
    }

    pub async fn start(&mut self, member: usize) {
        let member = &mut self.members[member];
        let (plug, mut registry) = (self.net.plug(&member.name), Registry::default());
        let (net, system) = (Arc::new(plug.clone()), Arc::new(member.threads.clone()));
        let machine = Machine { net, system, ..member.disk.machine() };
        let replica = Replica::start(machine, member.config.clone(), &mut registry).await.unwrap();
        member.running = Some(Running { replica, registry, plug });
    }

    /// Starts the replicas that are down.
    pub async fn start_all(&mut self) {
        for member in 0..self.members.len() {
            if self.members[member].running.is_none() {
                self.start(member).await;
            }
        }
    }

    /// Kills a replica, and loses some or all of what it had not synced.
    pub fn cut_power(&mut self, member: usize, loss: Loss) {
        let member = &mut self.members[member];
        member.disk = member.disk.copy_after_power_cut(loss);
        member.running.take().expect("it is running").plug.kill();
    }

    pub fn kill(&mut self, member: usize) {
        self.cut_power(member, Loss::Random);
    }

    pub fn wipe(&mut self, member: usize) {
        self.kill(member);
        self.members[member].disk = MemoryDisk::new(0);
    }

    pub fn files(&self, member: usize, kind: &str) -> Vec<PathBuf> {
        let mut files = self.members[member].disk.files(Path::new(DISK));
        files.retain(|path| path.file_name().unwrap().to_string_lossy().starts_with(kind));
        files
    }

    /// Flips a bit in the middle of each file of one kind.
    pub fn damage(&self, member: usize, kind: &str) {
        for path in self.files(member, kind) {
            let flip = |bytes: &mut Vec<u8>| {
                // A log ends in zeros that hold nothing.
                let middle = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1) / 2;
                bytes.iter_mut().skip(middle).take(1).for_each(|byte| *byte ^= 1);
            };
            self.members[member].disk.tamper(&path, flip).unwrap();
        }
    }

    /// One of the first group's metrics, as a scraper sees it.
    pub fn metric(&self, member: usize, name: &str) -> f64 {
        let mut text = String::new();
        let registry = &self.members[member].running.as_ref().unwrap().registry;
        prometheus_client::encoding::text::encode(&mut text, registry).unwrap();
        let prefix = format!("ledger_{name}{{group=\"0\"}} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).expect("it is exported").parse().unwrap()
    }

    pub fn cut(&self, a: usize, b: usize) {
        self.net.cut(&self.members[a].name, &self.members[b].name);
    }

    /// Cuts a replica off from the others, and leaves it its clients.
    pub fn isolate(&self, member: usize) {
        (0..self.members.len()).for_each(|other| self.cut(member, other));
    }

    pub fn status(&self, member: usize, group: usize) -> ReplicaStatus {
        let running = self.members[member].running.as_ref();
        let mut groups = running.into_iter().flat_map(|running| running.replica.status());
        groups.find(|(number, _)| *number == group).unwrap_or_default().1
    }

    pub fn leader(&self, group: usize) -> Option<usize> {
        let leaders = (0..self.members.len())
            .filter(|&member| self.status(member, group).state == ReplicaState::Leader);
        leaders.max_by_key(|&member| self.status(member, group).term)
    }

    /// The first group's leader, then two of its followers.
    pub fn roles(&self) -> [usize; 3] {
        let leader = self.leader(0).expect("there is a leader");
        [0, 1, 2].map(|step| (leader + step) % self.members.len())
    }

    /// Waits until each group has a leader, and every replica that is up votes and has all of its history.
    pub async fn settled(&self) {
        let group_is_settled = |group| {
            let Some(leader) = self.leader(group).map(|leader| self.status(leader, group)) else {
                return false;
            };
            let up = (0..self.members.len()).filter(|&member| self.members[member].running.is_some());
            let up = up.filter(|&member| self.layout.groups[group].contains(&self.members[member].name));
            // A replacement cannot have the trails while too few of its peers are up.
            let are_few = up.clone().count() <= self.layout.groups[group].len().div_ceil(2);
            let lacks_trails = |member| u64::from(are_few && !self.files(member, "lacks-trail").is_empty());
            up.map(|member| (self.status(member, group), lacks_trails(member))).all(
                |(status, lacks_trails)| {
                    matches!(status.state, ReplicaState::Leader | ReplicaState::Follower)
                        && (status.applied, status.missing_volumes) == (leader.applied, lacks_trails)
                },
            )
        };
        until(|| (0..self.layout.groups.len()).all(group_is_settled)).await;
    }

    pub async fn create(&self, name: &str) -> Writer {
        let writer =
            Writer::create(&Machine::os(), name.parse().unwrap(), "host".parse().unwrap(), Vec::new());
        self.publish(&writer, [writer.head.fence.clone()]).await;
        writer
    }

    /// Sends the records all at once, and returns their verdicts.
    pub async fn send(&self, writer: &Writer, records: impl IntoIterator<Item = Record>) -> Vec<Verdict> {
        let group = self.client.group_of(writer.name());
        soon(join_all(records.into_iter().map(|record| self.client.append(group, record)))).await
    }

    pub async fn publish(&self, writer: &Writer, records: impl IntoIterator<Item = Record>) {
        for verdict in self.send(writer, records).await {
            assert_eq!(verdict, Verdict::Published);
        }
    }

    /// Publishes `count` anchors, twenty to an entry.
    pub async fn write(&self, writer: &mut Writer, count: usize) -> Vec<Record> {
        let anchors: Vec<_> = (0..count).map(|_| writer.anchor()).collect();
        for some in anchors.chunks(20) {
            self.publish(writer, some.to_vec()).await;
        }
        anchors
    }

    pub async fn head(&self, writer: &Writer) -> Head {
        soon(self.client.head(writer.name())).await.expect("the tenant has a chain")
    }

    pub async fn history(&self, writer: &Writer) -> Vec<Record> {
        soon(self.client.history(&self.head(writer).await).try_concat()).await.unwrap()
    }
}

/// A chain's history together with the trails of the replicas that answer, in the order of slots.
pub async fn with_trails(client: &Client, head: &Head) -> Vec<Record> {
    let mut records = soon(client.history(head).try_concat()).await.unwrap();
    for member in 0..client.layout().groups[0].len() {
        records.extend(soon(client.trail(head, member).try_concat()).await.unwrap_or_default());
        records.extend(soon(client.copied_trails(head, member).try_concat()).await.unwrap_or_default());
    }
    records.sort_by_key(|record| (record.slot(), record.hash()));
    records.dedup();
    records
}

fn connect(
    net: &Network,
    authority: &Authority,
    layout: &LedgerLayout,
    peer: Peer,
    config: ClientConfig,
) -> Client {
    start_client(node(net, authority, peer.clone()), peer.role, layout, config)
}

/// An enclave's gives its landmarks, or the group would wait for it as for a dead host.
fn start_client(node: Node, role: Role, layout: &LedgerLayout, config: ClientConfig) -> Client {
    let client = Client::start(node.machine().clone(), node, layout.clone(), config);
    if role == Role::Enclave {
        client.note_recalled();
    }
    client
}

fn node(net: &Network, authority: &Authority, peer: Peer) -> Node {
    node_at(&peer.name.clone(), net, authority, peer)
}

fn node_at(place: &str, net: &Network, authority: &Authority, peer: Peer) -> Node {
    let (net, system) = (Arc::new(net.plug(place)), Arc::new(Threads::default()));
    let machine = Machine { net, system, ..Machine::os() };
    Node::new(machine.clone(), &authority.identity(&machine, peer), BTreeMap::new()).unwrap()
}
