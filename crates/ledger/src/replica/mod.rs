//! One process of the ledger: a replica of each group that names it.

mod absence;
mod admitted;
mod campaign;
mod clients;
mod clock;
mod collector;
mod config;
mod duties;
mod election;
mod excusing;
mod forcing;
mod group;
mod hearsay;
mod incarnation;
mod inquiries;
mod landmarks;
mod leader;
mod machines;
mod messages;
mod metrics;
mod network;
mod peers;
mod presence;
mod reach;
mod reads;
mod roster;
mod rounds;
mod standings;
mod stranded;
mod stream;
mod time;
mod trail;
mod trail_copies;
mod volumes;
mod watchman;
pub(crate) mod witness_loop;
mod witnessing;

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{Arc, atomic::AtomicU64},
};

pub use config::{ReplicaConfig, Retention};
use futures::future::join_all;
use keelbox_ledger_client::witness_protocol::WITNESS_SERVICE;
use keelbox_machine::{Machine, level::mark};
use keelbox_seal::{Bundle, Label, Power, Role};
use keelbox_wire::{Node, Services};
use prometheus_client::registry::Registry;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::{
    sync::{CancellationToken, DropGuard},
    task::TaskTracker,
};

pub use self::machines::Superseded;
use self::{group::Group, metrics::Metrics};
use crate::{
    ReplicaStatus,
    directory::{Directory, service_of},
    protocol::{BATCH_SERVICE, FIRST_GROUP, INQUIRY_SERVICE},
    store::Store,
};

/// Threads that check the fences of booting hosts, and as many again for hosts that are serving.
const VERIFYING_THREADS: usize = 4;
/// Threads that read history for audits.
const READING_THREADS: usize = 2;

/// What a process's groups share.
struct Process {
    machine: Machine,
    config: ReplicaConfig,
    directory: Directory,
    /// Turns at checking fences. Hosts that are serving have their own, so a storm of boots does not delay them.
    booting: Semaphore,
    serving: Semaphore,
    /// The one turn at building a page of heads, so that hundreds of them do not fill the runtime's queue.
    paging: Semaphore,
    reading: Semaphore,
    /// Numbers the clients' links.
    links: AtomicU64,
    /// For each group, the bytes of records that it has taken and has yet to write into volumes.
    open_bytes: parking_lot::Mutex<BTreeMap<usize, u64>>,
    stopping: CancellationToken,
}

type Groups = BTreeMap<usize, Arc<Group>>;

/// A running replica of each group that names its bundle. Dropping it stops them.
pub struct Replica {
    groups: Groups,
    failures: tokio::sync::Mutex<mpsc::UnboundedReceiver<io::Error>>,
    tasks: TaskTracker,
    running: DropGuard,
}

impl Replica {
    /// Prepares `disk` for a new ledger: do it once for each replica, before the first start. A replacement
    /// starts on an empty disk instead. Blocks. Fails with `AlreadyExists` if the disk holds a ledger.
    pub fn format(machine: &Machine, bundle: &Bundle, disk: &Path) -> io::Result<()> {
        let folder = |(number, _)| group::folder(machine, bundle, disk, number);
        // A machine that takes one group has the same bundle as the one that runs the others. To a group that is not
        // run here, a formatted folder is only an old one.
        let (groups, label) = (memberships(bundle, None, |_| true)?, Label::of(&bundle.identity));
        mark::check(machine, disk)?;
        label.is_on(&*machine.disk, disk)?;
        groups.into_iter().map(folder).try_for_each(|folder| Store::format(&folder))?;
        label.put_on(&*machine.disk, disk)
    }

    /// Returns once it is listening. Its groups join their peers in the background. Fails with `Unsupported` on
    /// a disk that is not its own.
    pub async fn start(machine: Machine, config: ReplicaConfig, registry: &mut Registry) -> io::Result<Self> {
        let is_apart = |group| config.bundle.ledger.apart(group, &config.bundle.identity.peer.name).is_some();
        let is_run = |group| config.group.map_or(!is_apart(group), |only| only == group);
        let memberships = memberships(&config.bundle, config.group, is_run)?;
        let (os, bundle, disk) = (machine.clone(), config.bundle.clone(), config.disk.clone());
        machine.blocking(move || claim(&os, &bundle, &disk)).await?;
        let node = Node::with_warrant(
            machine.clone(),
            &config.bundle.identity,
            config.bundle.warrant.clone(),
            config.via.clone(),
        )?;
        let listener = machine.net.listen(&config.listen).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {}: {error}", config.listen))
        })?;
        let process = Arc::new(Process {
            machine,
            directory: Directory::new(node.clone(), &config.bundle.ledger),
            config,
            booting: Semaphore::new(VERIFYING_THREADS),
            serving: Semaphore::new(VERIFYING_THREADS),
            paging: Semaphore::new(1),
            reading: Semaphore::new(READING_THREADS),
            links: 0.into(),
            open_bytes: Default::default(),
            stopping: CancellationToken::new(),
        });
        let metrics = Metrics::register(registry);
        let group =
            |(number, me)| (number, Arc::new(Group::new(process.clone(), number, me, metrics.of(number))));
        let groups: Groups = memberships.into_iter().map(group).collect();

        let (tasks, (failed, failures)) = (TaskTracker::new(), mpsc::unbounded_channel());
        let marking = mark::keep(process.machine.clone(), process.config.disk.clone());
        tasks.spawn(process.stopping.clone().run_until_cancelled_owned(marking));
        for group in groups.values().cloned() {
            let failed = failed.clone();
            tasks.spawn(async move { group.run().await.map_err(|error| failed.send(error)) });
        }
        let told = node.clone();
        tasks.spawn(process.stopping.clone().run_until_cancelled_owned(async move {
            told.replaced().await;
            failed.send(io::Error::new(io::ErrorKind::Unsupported, Superseded))
        }));
        let serving = node.serve(listener, services(&groups, &process.stopping));
        tasks.spawn(process.stopping.clone().run_until_cancelled_owned(serving));
        if !groups.contains_key(&FIRST_GROUP) {
            tasks.spawn(process.stopping.clone().run_until_cancelled_owned(roster::follow(process.clone())));
        }
        tasks.spawn(process.stopping.clone().run_until_cancelled_owned(inquiries::advertise(
            process.clone(),
            groups.keys().copied().collect(),
        )));
        tasks.close();
        Ok(Self { groups, failures: failures.into(), tasks, running: process.stopping.clone().drop_guard() })
    }

    /// The status of each of its groups.
    pub fn status(&self) -> Vec<(usize, ReplicaStatus)> {
        self.groups.iter().map(|(&number, group)| (number, group.status())).collect()
    }

    /// Returns only if a group cannot go on without an operator, with the cause.
    pub async fn failed(&self) -> io::Error {
        match self.failures.lock().await.recv().await {
            Some(error) => error,
            None => std::future::pending().await,
        }
    }

    /// Has its dead peers excused, hands its leaderships over, and stops.
    pub async fn stop(self) {
        let incarnations: Vec<_> = self.groups.values().filter_map(|group| group.incarnation()).collect();
        join_all(incarnations.iter().map(|incarnation| incarnation.excuse_before_stopping())).await;
        join_all(incarnations.iter().map(|incarnation| duties::resign(incarnation))).await;
        drop(self.running);
        self.tasks.wait().await;
    }
}

/// Blocks. Fails, having changed nothing, on the disk of another node or ledger, or of a later level. Labels one that has no label.
fn claim(machine: &Machine, bundle: &Bundle, disk: &Path) -> io::Result<()> {
    mark::check(machine, disk)?;
    let label = Label::of(&bundle.identity);
    if label.is_on(&*machine.disk, disk)? {
        return Ok(());
    }
    let check = |number| Store::check_owner(&group::folder(machine, bundle, disk, number));
    match (0..bundle.ledger.groups.len()).try_for_each(check) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
        // A full or failing disk gets its label at a later start.
        checked => drop(checked.and_then(|()| label.put_on(&*machine.disk, disk))),
    }
    Ok(())
}

/// The `wanted` groups that name this bundle, and its position in each.
fn memberships(
    bundle: &Bundle,
    only: Option<usize>,
    wanted: impl Fn(usize) -> bool,
) -> io::Result<Vec<(usize, usize)>> {
    let me = &bundle.identity.peer;
    let position = |(number, members): (usize, &Vec<String>)| {
        wanted(number).then_some(())?;
        Some((number, members.iter().position(|name| *name == me.name)?))
    };
    let memberships: Vec<_> = bundle.ledger.groups.iter().enumerate().filter_map(position).collect();
    if me.role != Role::Ledger || memberships.is_empty() {
        let cause = match only {
            Some(group) => format!(
                "the bundle is for the {} {}, which ledger group {group} does not name",
                me.role, me.name
            ),
            None => format!("the bundle is for the {} {}, which no ledger group names", me.role, me.name),
        };
        return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
    }
    Ok(memberships)
}

fn services(groups: &Groups, stopping: &CancellationToken) -> Services {
    let clients_and = |other| [&[Role::Enclave, Role::Auditor, other], Power::Look.roles()].concat();
    let mut services = Services::new();
    macro_rules! serve {
        ($name:expr, $roles:expr, $handler:path) => {
            for (&number, group) in groups {
                let (group, stopping) = (group.clone(), stopping.clone());
                services.add(&service_of($name, number), $roles, move |peer, link| {
                    let serving = stopping.clone().run_until_cancelled_owned($handler(group.clone(), peer, link));
                    async move {
                        if let Some(Err(error)) = serving.await {
                            tracing::debug!(%error, service = $name, "a link closed");
                        }
                    }
                });
            }
        };
    }
    serve!(BATCH_SERVICE, &clients_and(Role::Archiver), clients::serve);
    serve!(WITNESS_SERVICE, &[Role::Enclave], witnessing::serve);
    serve!(INQUIRY_SERVICE, &clients_and(Role::Ledger), inquiries::serve);
    serve!(messages::CALL_SERVICE, &[Role::Ledger], peers::serve);
    serve!(messages::STREAM_SERVICE, &[Role::Ledger], stream::serve);
    serve!(stranded::STRANDED_SERVICE, &[Role::Ledger], stranded::serve);
    for service in [messages::CALL_SERVICE, messages::STREAM_SERVICE] {
        groups.keys().for_each(|&number| services.set_among_members(service_of(service, number)));
    }
    services
}
