//! What the ledger knows of the fleet's hosts.
//!
//! The list of all hosts is kept here, and each reading fetches only what has changed. So following it costs a
//! host nothing that grows with the fleet.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{FutureExt, future::try_join_all};
use keelbox_chain::{HostName, Owner, RunId};
use keelbox_machine::level::Level;
use keelbox_seal::Revocation;
use tokio::{sync::watch, time::Instant};

use crate::{
    Billed, Client, DrainTurn, Forbidden, HostBook, HostInfo, RunState, Ties,
    client::unanswered,
    protocol::{Answer, FIRST_GROUP, HostChanges, HostsVersion, Op, QUIET_HOST, Read, Write},
};

#[derive(Default)]
pub(crate) struct HostList {
    version: Option<HostsVersion>,
    /// Each with when it was read.
    hosts: BTreeMap<HostName, (HostInfo, Instant)>,
    draining: BTreeSet<HostName>,
    /// Every host that has ever been listed, and its last address.
    ever: watch::Sender<BTreeMap<HostName, String>>,
    /// This host's, which go with every reading.
    ties: Option<Ties>,
    /// Readings are numbered. These are the last that was begun, and the last that was taken in.
    begun: u64,
    taken: u64,
}

impl HostList {
    /// Takes the answer to reading `number`, which began with the list at `known`.
    fn update(&mut self, number: u64, known: Option<HostsVersion>, changes: HostChanges, now: Instant) {
        let HostChanges { version, changed, draining } = changes;
        let is_outdated = match self.version.filter(|held| held.tenure == version.tenure) {
            Some(held) => version.changes < held.changes,
            None => number < self.taken || known.is_some_and(|known| known.tenure == version.tenure),
        };
        if is_outdated {
            return;
        }
        self.taken = self.taken.max(number);
        if self.version.replace(version).is_none_or(|held| held.tenure != version.tenure) {
            self.hosts.clear();
        }
        for Owner { host, address, .. } in changed.iter().map(|info| &info.owner) {
            self.ever.send_if_modified(|ever| ever.insert(host.clone(), address.clone()).is_none());
        }
        self.hosts.extend(changed.into_iter().map(|info| (info.owner.host.clone(), (info, now))));
        self.draining = draining;
    }

    fn all(&self, revoked: &BTreeSet<HostName>, now: Instant) -> Vec<HostInfo> {
        let present = |(name, (info, read)): (&HostName, &(HostInfo, Instant))| HostInfo {
            silence: info.silence + if info.silence < QUIET_HOST { Duration::ZERO } else { now - *read },
            draining: self.draining.contains(name) || revoked.contains(name),
            revoked: revoked.contains(name),
            ..info.clone()
        };
        self.hosts.iter().map(present).collect()
    }
}

impl Client {
    /// What the group's leader knows of each run. It holds no silence against a run until that has had the time
    /// to come back after an election, or after the leader heard no host at all.
    pub fn run_states(
        &self,
        group: usize,
        runs: &[RunId],
    ) -> impl Future<Output = Vec<RunState>> + Send + use<> {
        self.read(group, Read::Runs(runs.to_vec()), |answer| match answer {
            Answer::Runs(states) => Ok(states),
            other => Err(other),
        })
    }

    /// The silences of [`run_states`](Self::run_states).
    pub fn silence(
        &self,
        group: usize,
        runs: &[RunId],
    ) -> impl Future<Output = Vec<Duration>> + Send + use<> {
        let states = self.run_states(group, runs);
        async { states.await.iter().map(|state| state.silence).collect() }
    }

    /// As [`silence`](Self::silence), for any run of each host.
    pub fn host_silence(
        &self,
        group: usize,
        hosts: &[HostName],
    ) -> impl Future<Output = Vec<Duration>> + Send + use<> {
        self.read(group, Read::HostSilence(hosts.to_vec()), |answer| match answer {
            Answer::Silence(silence) => Ok(silence),
            other => Err(other),
        })
    }

    /// The hosts that the first group's present leader has heard from, in the order of their names. Just
    /// after an election some live hosts may be missing.
    pub fn hosts(&self) -> impl Future<Output = Vec<HostInfo>> + Send + use<> {
        let (number, known, ties) = {
            let mut hosts = self.0.hosts.lock();
            hosts.begun += 1;
            (hosts.begun, hosts.version, hosts.ties.clone())
        };
        let client = self.clone();
        let mine = self.0.around.config.presence.clone().zip(ties).map(Box::new);
        let changes = self.read(FIRST_GROUP, Read::Hosts { known, mine }, |answer| match answer {
            Answer::Hosts(changes) => Ok(changes),
            other => Err(other),
        });
        async move {
            let changes = changes.await;
            let (mut hosts, now) = (client.0.hosts.lock(), Instant::now());
            hosts.update(number, known, *changes, now);
            hosts.all(&client.0.around.revoked.borrow(), now)
        }
    }

    /// Every host that this client has heard of, with its last address. A leader lists only those that it has heard itself.
    pub fn known_hosts(&self) -> watch::Receiver<BTreeMap<HostName, String>> {
        self.0.hosts.lock().ever.subscribe()
    }

    /// Takes the [known hosts](Self::known_hosts) of another process.
    pub fn learn_hosts(&self, hosts: BTreeMap<HostName, String>) {
        self.0.hosts.lock().ever.send_if_modified(|ever| {
            let before = ever.len();
            hosts.into_iter().for_each(|(host, address)| _ = ever.entry(host).or_insert(address));
            ever.len() > before
        });
    }

    /// The processes that `group`'s present leader has heard. Every holder of one of its tenants is among them, if it runs.
    pub fn heard_by(&self, group: usize) -> impl Future<Output = Vec<Owner>> + Send + use<> {
        self.read(group, Read::Hosts { known: None, mine: None }, |answer| match answer {
            Answer::Hosts(all) => Ok(all.changed.into_iter().map(|info| info.owner).collect()),
            other => Err(other),
        })
    }

    /// As of the last reading of the [list](Self::hosts), which need not have had this host.
    pub fn is_draining(&self, host: &HostName) -> bool {
        self.0.hosts.lock().draining.contains(host)
    }

    /// Has each later reading of the [list](Self::hosts) put `ties` in this host's entry.
    pub fn set_ties(&self, ties: Ties) {
        self.0.hosts.lock().ties = Some(ties);
    }

    /// Durably marks a host as one that should give its tenants away, or clears the mark.
    pub async fn set_draining(&self, host: &HostName, draining: bool) -> Result<(), Forbidden> {
        self.mark(FIRST_GROUP, Write::SetDraining(host.clone(), draining)).await.map(drop)
    }

    /// From level 8 on. The same, but it gives false, and does nothing, if the opposite order has come since `turn`.
    pub async fn set_draining_in(
        &self,
        host: &HostName,
        draining: bool,
        turn: DrainTurn,
    ) -> Result<bool, Forbidden> {
        self.mark(FIRST_GROUP, Write::SetDrainingIn(host.clone(), draining, turn)).await
    }

    /// From level 8 on.
    pub fn host_book(&self) -> impl Future<Output = HostBook> + Send + use<> {
        self.read(FIRST_GROUP, Read::HostBook, |answer| match answer {
            Answer::HostBook(book) => Ok(*book),
            other => Err(other),
        })
    }

    /// Tells a group of hosts that it may have lost. It is sent at once, and is the first thing that the next leader hears.
    pub fn enrol(&self, group: usize, hosts: Vec<HostName>) -> impl Future<Output = ()> + Send + use<> {
        // A leader of release 0.9.0 forbids it, which leaves things as they were with that release.
        self.0.groups[group].submit(Op::Write(Write::Enrol(hosts))).map(drop)
    }

    /// From level 8 on.
    pub async fn note_billed(&self, me: HostName, billed: Billed) -> Result<(), Forbidden> {
        self.mark(FIRST_GROUP, Write::NoteBilled(me, billed)).await.map(drop)
    }

    /// Raises the fleet's level in every group. A leader that does not speak it forbids that.
    pub async fn raise_level(&self, level: Level) -> Result<(), Forbidden> {
        try_join_all((0..self.groups()).map(|group| self.mark(group, Write::RaiseLevel(level))))
            .await
            .map(drop)
    }

    /// Shuts a host out of every group, for good.
    pub async fn revoke(&self, order: &Revocation) -> Result<(), Forbidden> {
        try_join_all((0..self.groups()).map(|group| self.mark(group, Write::Revoke(order.clone(), None))))
            .await?;
        self.remember(std::slice::from_ref(order));
        Ok(())
    }

    /// As [`revoke`](Self::revoke), for a caller that counts on all hosts but the `revoked` ones. The first group decides. It
    /// gives false, and nothing is done, if another host has been revoked meanwhile.
    pub async fn revoke_after(
        &self,
        order: &Revocation,
        revoked: BTreeSet<HostName>,
    ) -> Result<bool, Forbidden> {
        if !self.mark(FIRST_GROUP, Write::Revoke(order.clone(), Some(revoked))).await? {
            return Ok(false);
        }
        self.revoke(order).await.map(|()| true)
    }

    /// The signed orders that this client has heard of. It gives them back to any leader that lacks one.
    pub fn revocations(&self) -> watch::Receiver<BTreeMap<HostName, Revocation>> {
        self.0.around.revocations.subscribe()
    }

    /// Takes orders that the ledger has given an earlier process.
    pub fn remember(&self, orders: &[Revocation]) {
        self.0.around.learn_revoked(&BTreeSet::new(), orders);
    }

    /// The hosts that are known to be revoked. Replicas announce them unasked, before their first answer and
    /// within a second of a change. It only grows.
    pub fn revoked(&self) -> watch::Receiver<BTreeSet<HostName>> {
        self.0.around.revoked.subscribe()
    }

    pub(crate) async fn mark(&self, group: usize, write: Write) -> Result<bool, Forbidden> {
        match self.0.groups[group].submit(Op::Write(write)).await {
            Answer::Flag(flag) => Ok(flag),
            Answer::Forbidden => Err(Forbidden),
            other => unanswered(other).await,
        }
    }
}
