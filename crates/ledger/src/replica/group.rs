//! This process's place in one group, across the failures of its disk.

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_chain::Digest;
use keelbox_machine::{Backoff, Machine};
use keelbox_seal::Bundle;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{Process, forcing::Blank, incarnation::Incarnation, metrics::GroupMetrics};
use crate::{
    Outvoted, ReplicaState, ReplicaStatus, Standing,
    protocol::{Hearing, Members, Tier},
    store::{Folder, Store},
};

/// The first and the longest pause before a group that has failed starts again.
const RESTART: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));
/// A group that ran for this long was sound, so the back-off starts over.
const SOUND_RUN: Duration = Duration::from_secs(4);
/// For how long a new link waits for the group to read its disk.
const READING_DEADLINE: Duration = Duration::from_secs(10);

pub(super) struct Group {
    pub process: Arc<Process>,
    pub number: usize,
    /// This replica's position among the members.
    pub me: usize,
    pub metrics: GroupMetrics,
    /// `None` while the disk is being read. One that has failed stays until then, to answer starting peers.
    pub incarnation: watch::Sender<Option<Arc<Incarnation>>>,
    /// The last start has ended so that the next can copy a stranded peer's entries.
    pub is_rescuing: AtomicBool,
}

pub(super) fn folder(machine: &Machine, bundle: &Bundle, disk: &Path, number: usize) -> Folder {
    let identity =
        (bundle.identity.fleet().mark(), bundle.ledger.groups.len(), number, &bundle.ledger.groups[number]);
    let identity = Digest::of(&postcard::to_stdvec(&identity).expect("names serialise"));
    Folder::new(machine.clone(), disk.join(format!("group-{number}")), identity)
}

impl Group {
    pub fn new(process: Arc<Process>, number: usize, me: usize, metrics: GroupMetrics) -> Self {
        metrics.members.set(process.directory.members(number).len() as i64);
        Self {
            process,
            number,
            me,
            metrics,
            incarnation: watch::Sender::new(None),
            is_rescuing: false.into(),
        }
    }

    pub fn members(&self) -> &[String] {
        self.process.directory.members(self.number)
    }

    pub fn names(&self, members: Members) -> Vec<String> {
        members.iter().map(|member| self.members()[member].clone()).collect()
    }

    /// The positions of the other members.
    pub fn peers(&self) -> impl Iterator<Item = usize> + use<> {
        let me = self.me;
        (0..self.members().len()).filter(move |&member| member != me)
    }

    pub fn incarnation(&self) -> Option<Arc<Incarnation>> {
        self.incarnation.borrow().clone()
    }

    /// The same for a client, which waits while the disk is being read.
    pub async fn await_incarnation(&self) -> io::Result<Arc<Incarnation>> {
        let mut incarnations = self.incarnation.subscribe();
        let opened = timeout(READING_DEADLINE, incarnations.wait_for(Option::is_some)).await?;
        Ok(opened.map_err(io::Error::other)?.clone().expect("it was waited for"))
    }

    /// Runs until the process stops. A failed write is never retried in place: the group starts again from
    /// its disk, and distrusts it as at any start. Returns an error only for a disk that it must not touch.
    pub async fn run(self: Arc<Self>) -> io::Result<()> {
        let Process { machine, config, stopping, .. } = &*self.process;
        let mut restart = RESTART;
        loop {
            let (folder, began) =
                (folder(machine, &config.bundle, &config.disk, self.number), Instant::now());
            let ended = stopping.run_until_cancelled(self.live(folder.clone())).await;
            if let Some(incarnation) = self.incarnation() {
                incarnation.end().await;
            }
            folder.close().await;
            self.metrics.show(&self.status(), &self.members()[self.me]);
            match ended {
                Some(error) if error.get_ref().is_some_and(|cause| cause.is::<Outvoted>()) => {
                    match machine.blocking(move || folder.set_aside()).await {
                        Ok(aside) => tracing::warn!(
                            group = self.number,
                            "{error}: its files are now in {}",
                            aside.display()
                        ),
                        Err(cause) => {
                            tracing::warn!(group = self.number, %cause, "{error}, and cannot be set aside")
                        }
                    }
                }
                Some(error) if error.get_ref().is_some_and(|cause| cause.is::<Blank>()) => {
                    let aside = machine.blocking(move || Store::format_as_lost(&folder)).await;
                    tracing::warn!(group = self.number, ?aside, "{error}, so this replica begins one");
                }
                Some(error) if error.kind() != io::ErrorKind::Unsupported => {
                    tracing::warn!(group = self.number, %folder, %error, "the group starts again")
                }
                ended => {
                    self.incarnation.send_replace(None);
                    return ended.map_or(Ok(()), Err);
                }
            }
            self.metrics.restarts.inc();
            if began.elapsed() > SOUND_RUN {
                restart.reset();
            }
            stopping.run_until_cancelled(sleep(machine.jitter(restart.pause()))).await;
        }
    }

    async fn live(self: &Arc<Self>, folder: Folder) -> io::Error {
        let (members, volume_bytes) = (self.members().len(), self.process.config.volume_bytes);
        self.incarnation.send_replace(None);
        let decrees = self.recall_roster(&folder).await;
        let machines = self.recall_machines(&folder).await;
        let (opened, syncs) = (folder.clone(), self.metrics.sync_seconds.clone());
        let store = folder.blocking(move || Store::open(opened, members, volume_bytes, syncs)).await;
        match store.and_then(|store| Incarnation::new(self.clone(), store)) {
            Ok(incarnation) => {
                self.incarnation.send_replace(Some(incarnation.clone()));
                tokio::select! {
                    biased;
                    ended = incarnation.run() => ended.err().unwrap_or_else(|| io::Error::other("Raft has stopped")),
                    superseded = self.save_machines(&folder, machines) => superseded,
                    never = self.save_roster(&folder, decrees) => never,
                }
            }
            Err(error) => error,
        }
    }

    pub fn status(&self) -> ReplicaStatus {
        let Some(incarnation) = self.incarnation() else {
            return ReplicaStatus { version: env!("CARGO_PKG_VERSION").to_owned(), ..Default::default() };
        };
        let state = match incarnation.running().ok() {
            None => ReplicaState::Starting,
            Some(_) if incarnation.store.lost.is_set() => ReplicaState::CatchingUp,
            Some(_) if incarnation.leader.borrow().is_some() => ReplicaState::Leader,
            Some(_) if incarnation.is_behind() => ReplicaState::CatchingUp,
            Some(_) => ReplicaState::Follower,
        };
        let has_joined = matches!(state, ReplicaState::Leader | ReplicaState::Follower);
        let (applied, chains, catalogues) = {
            let state = incarnation.store.state.lock();
            let catalogue = |tier| (tier, state.catalogue(tier).retained(), state.catalogue(tier).bytes());
            (state.stored.applied.unwrap_or_default().index, state.chains() as u64, Tier::BOTH.map(catalogue))
        };
        let missing = |(tier, retained, _): &(Tier, Range<u64>, u64)| {
            let tier = *tier;
            incarnation
                .store
                .archive
                .missing(tier, retained.clone())
                .into_iter()
                .map(move |number| (tier, number))
        };
        let missing: BTreeSet<_> = catalogues.iter().flat_map(missing).collect();
        let (forcings, unchecked) = incarnation.store.state.lock().forcings();
        let needed = if has_joined { Members::default() } else { incarnation.recovery.lock().needed() };
        let silent = incarnation.peers_that(|it, _| it.has_failed);
        ReplicaStatus {
            state,
            excused: self.names(incarnation.members_that_are(Standing::Excused)),
            waits_for: self.names(needed & silent),
            start: Some(incarnation.start),
            forcings,
            unchecked,
            term: incarnation.store.log.vote().number,
            applied,
            chains,
            history_bytes: catalogues.iter().map(|(_, _, bytes)| bytes).sum(),
            missing_volumes: missing.len() as u64 + u64::from(incarnation.lacks_trail()),
            lost_volumes: incarnation.lost_volumes.lock().intersection(&missing).count() as u64,
            cut_off: incarnation.cut_off().into_iter().map(|member| self.members()[member].clone()).collect(),
            lost_disks: if has_joined { Vec::new() } else { incarnation.lost_majority() },
            version: env!("CARGO_PKG_VERSION").to_owned(),
            disk_free_bytes: incarnation.free_bytes.load(Relaxed),
            full: incarnation.full.load(Relaxed),
            crowded: incarnation.witness.is_crowded(),
            disk_hung: super::watchman::is_disk_hung(&incarnation),
            hearing: Hearing { is_leaderless: incarnation.is_leaderless(), silent },
        }
    }
}
