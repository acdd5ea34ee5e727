//! One start of one group's replica, from the reading of its disk until it stops or fails.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_ledger_client::{Forcing, StartId, Starts};
use keelbox_seal::{Peer, Role};
use openraft::{Config, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SetOnce, watch},
    time::{Instant, sleep},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    absence::PeerView,
    admitted::Admitted,
    campaign::Elections,
    clock::Clock,
    duties,
    election::{HEARTBEAT, LOYALTY},
    group::Group,
    landmarks::WaitForHosts,
    leader::{self, Leader},
    messages,
    network::Network,
    reach::{self, Reach, Words},
    rounds::ASK_AGAIN,
    standings::Rumours,
    time::Surveys,
    trail,
    trail_copies::{self, Offers},
    volumes, witness_loop,
};
use crate::{
    Recovery,
    directory::Caller,
    protocol::Term,
    raft::Raft,
    state::VolumeId,
    store::{StateMachine, Store},
};

/// A sync that has taken this long counts as hung.
pub(super) const HUNG_DISK: Duration = Duration::from_secs(1);
/// An election takes far less.
const LEADERLESS: Duration = Duration::from_secs(3);
/// Collections that may wait for a start to become a witness. They share a link with the leader's other calls.
const MAX_WAITING_COLLECTIONS: usize = 16;

pub(super) struct Incarnation {
    pub group: Arc<Group>,
    /// Tells this start from every other of the same replica.
    pub start: StartId,
    pub store: Arc<Store>,
    /// Locked before the state, if both are.
    pub recovery: Mutex<Recovery>,
    /// The starts that `recovery` names, for the witness loop.
    starts: watch::Sender<Starts>,
    /// Changes with the peers that `recovery` needs to hear.
    pub needs_changed: watch::Sender<()>,
    pub rumours: Rumours,
    pub witness: witness_loop::Handle,
    /// Locked before the state, if both are.
    pub clock: Mutex<Clock>,
    pub surveys: Surveys,
    /// Empty until the peers have agreed and the highest vote is durable.
    pub raft: OnceLock<Raft>,
    /// `Some` while this replica leads.
    pub leader: watch::Sender<Option<Arc<Leader>>>,
    /// What is known of each member.
    pub peers: Mutex<Vec<PeerView>>,
    pub calls: messages::Calls,
    /// For calls whose answers carry anchors, so that heartbeats and votes never queue behind those.
    pub anchor_calls: messages::Calls,
    pub admitted: Admitted,
    /// The forcings that it has heard of from the administrator or a peer.
    pub debts: Mutex<Vec<Forcing>>,
    /// The process of each host whose landmarks this start has last passed as a witness.
    pub cleared: Mutex<std::collections::BTreeMap<String, keelbox_chain::RunId>>,
    pub wait: WaitForHosts,
    pub elections: Elections,
    /// When it last led or heard a leader.
    pub led_at: Mutex<Option<Instant>>,
    raft_began: OnceLock<Instant>,
    pub words: Mutex<Words>,
    /// Retained volumes that it lacks, and that every peer has said it lacks too.
    pub lost_volumes: Mutex<BTreeSet<VolumeId>>,
    pub offers: Offers,
    pub free_bytes: AtomicU64,
    pub full: AtomicBool,
    /// When the probe of the disk that is under way began.
    pub probed_at: Mutex<Option<Instant>>,
    /// Set once it has taken over all that an earlier start may have witnessed or been told.
    pub witnessing: SetOnce<()>,
    pub waiting_collections: Semaphore,
    /// Cancelled when this start is over, a peer names another start of this replica, or no peer remembers it.
    pub ended: CancellationToken,
}

impl Incarnation {
    pub fn new(group: Arc<Group>, store: Arc<Store>) -> io::Result<Arc<Self>> {
        let (start, members) = (StartId(group.process.machine.random()), group.members().len());
        let recovery = Recovery::new(group.me, members, start).with_standings(store.standings.found.clone());
        let ended = CancellationToken::new();
        let starts = watch::Sender::new(recovery.starts().clone());
        Ok(Arc::new(Self {
            start,
            recovery: Mutex::new(recovery),
            witness: witness_loop::Handle::start(&group, &store, starts.subscribe(), ended.clone())?,
            starts,
            needs_changed: watch::Sender::new(()),
            rumours: Rumours::default(),
            clock: Mutex::new(Clock::new(group.me, members, Instant::now(), store.dial.wall_time())),
            surveys: Surveys::new(),
            raft: OnceLock::new(),
            leader: watch::Sender::new(None),
            peers: Mutex::new(vec![PeerView::default(); members]),
            calls: Caller::new(messages::CALL_SERVICE),
            anchor_calls: Caller::new(messages::CALL_SERVICE),
            admitted: Admitted::default(),
            debts: Mutex::default(),
            cleared: Mutex::default(),
            wait: WaitForHosts::default(),
            elections: Elections::default(),
            led_at: Mutex::default(),
            raft_began: OnceLock::new(),
            words: Mutex::default(),
            lost_volumes: Mutex::default(),
            offers: Offers::default(),
            free_bytes: 0.into(),
            full: false.into(),
            probed_at: Mutex::default(),
            witnessing: SetOnce::new(),
            waiting_collections: Semaphore::new(MAX_WAITING_COLLECTIONS),
            ended,
            group,
            store,
        }))
    }

    pub async fn run(self: &Arc<Self>) -> io::Result<()> {
        let superseded = || match &*self.recovery.lock() {
            it if it.is_outdated() => {
                io::Error::other("its group has gone on without this replica, which now returns")
            }
            it if it.is_forgotten() => io::Error::other(
                "most of its group has started again or is absent, so this replica starts again too",
            ),
            _ => io::Error::other("a peer names another start of this replica; is it running twice?"),
        };
        let live = async {
            tokio::select! {
                biased;
                outvoted = self.follow_standings() => Err(io::Error::other(outvoted)),
                ended = self.recover_and_serve() => ended,
                never = self.show_while_starting() => never,
                never = self.gather_roster_while_starting() => never,
            }
        };
        self.ended.run_until_cancelled(live).await.unwrap_or_else(|| Err(superseded()))
    }

    /// Once Raft runs, its duties keep the metrics up to date.
    async fn show_while_starting(&self) -> ! {
        while self.raft.get().is_none() {
            self.group.metrics.show(&self.group.status(), &self.group.members()[self.group.me]);
            sleep(duties::POLL_INTERVAL).await;
        }
        std::future::pending().await
    }

    async fn recover_and_serve(self: &Arc<Self>) -> io::Result<()> {
        duties::measure_disk(self).await?;
        let (admission, starts) = self.agree_with_peers().await.map_err(io::Error::other)?;
        self.require_history()?;
        self.take_over_from_peers(admission.vote, starts.clone()).await?;
        self.copy_stranded_entries(&admission, &starts).await?;
        let (state_machine, chores) = StateMachine::new(self.store.clone(), self.witness.clone());
        let (network, log) = (Network(self.clone()), self.store.log.clone());
        let raft = Raft::new(self.group.me as u8, raft_config(), network, log, state_machine).await;
        let raft = raft.map_err(io::Error::other)?;
        let raft = self.raft.get_or_init(|| raft);
        self.raft_began.get_or_init(Instant::now);
        tracing::info!(group = self.group.number, behind = self.is_behind(), "its peers have answered");
        // Leading is busy work, so it has a task to itself.
        let leader = AbortOnDropHandle::new(tokio::spawn(leader::hold(self.clone(), raft.clone())));
        tokio::select! {
            biased;
            ended = self.store.do_chores(chores, raft, || self.slowest_follower()) => ended,
            error = self.witness.failed() => Err(error),
            ended = duties::run(self, raft) => ended,
            never = self.wait_for_hosts() => never,
            Err(error) = self.become_witness(raft), if self.has_witnesses() => Err(error),
            Err(error) = self.recover_disk(), if self.store.lost.is_set() => Err(error),
            ended = self.excuse_the_silent(), if self.has_witnesses() => ended,
            error = self.find_stranded_entries(&admission) => Err(error),
            ended = volumes::run(self) => ended,
            ended = trail::run(self, raft), if self.has_witnesses() => ended,
            Err(error) = trail_copies::run(self, raft), if self.has_witnesses() => Err(error),
            ended = leader => ended?,
        }
    }

    /// Makes durable what an earlier start may have promised. The peers have agreed, and Raft has not begun.
    async fn take_over_from_peers(&self, vote: Term, starts: Starts) -> io::Result<()> {
        if self.recovery.lock().has_lost_disk() {
            let store = self.store.clone();
            self.store.folder.blocking(move || store.lost.set()).await?;
        }
        self.store.log.adopt(vote).await?;
        self.take_over_anchors(starts).await
    }

    /// Takes the mark off a lost disk once it has reached its floor. It has its peers' anchors already.
    async fn recover_disk(&self) -> io::Result<()> {
        while self.is_behind() || self.store.is_installing() || !self.owed().is_empty() {
            sleep(ASK_AGAIN).await;
        }
        if self.has_witnesses() {
            volumes::blocking(self, |store| store.trail.set_lacks_copies(true)).await?;
        }
        volumes::blocking(self, |store| store.lost.clear()).await
    }

    /// To be called, with the lock still held, after whatever may have changed the starts that `recovery` names.
    pub fn note_starts(&self, recovery: &Recovery) {
        self.starts.send_replace(recovery.starts().clone());
    }

    pub fn is_behind(&self) -> bool {
        let durable = self.store.log.durable();
        durable.is_none() || self.recovery.lock().is_behind(durable)
    }

    /// Whether Raft runs, and it has neither led nor heard a leader for a while.
    pub fn is_leaderless(&self) -> bool {
        let since = self.led_at.lock().or(self.raft_began.get().copied());
        self.leader.borrow().is_none() && since.is_some_and(|it| it.elapsed() > LEADERLESS)
    }

    /// The least that a follower which answers has applied, if this replica leads.
    fn slowest_follower(&self) -> u64 {
        let leading = self.leader.borrow().is_some();
        let applied = self.peers.lock().iter().filter_map(|peer| Some(peer.health.as_ref()?.applied)).min();
        applied.filter(|_| leading).unwrap_or(u64::MAX)
    }

    pub fn has_revoked(&self, peer: &Peer) -> bool {
        peer.role == Role::Enclave && self.store.state.lock().stored.revoked.contains(peer.name.as_str())
    }

    pub fn reach(&self) -> Reach {
        self.words.lock().sum(self.group.members().len(), Instant::now())
    }

    /// The members that answer this replica, itself included, and are out of most hosts' reach.
    pub fn cut_off(&self) -> Vec<usize> {
        let peers = self.peers.lock().clone();
        let of_peers = peers.iter().filter_map(|peer| Some(peer.health.as_ref()?.reach.clone()));
        let reaches: Vec<_> = of_peers.chain([self.reach()]).collect();
        let answering = (0..peers.len()).filter(|&it| it == self.group.me || peers[it].health.is_some());
        answering.filter(|&member| reach::is_cut_off(member, &reaches)).collect()
    }

    /// Whether it could lead well.
    pub fn is_fit(&self) -> bool {
        !self.is_behind() && !self.full.load(Relaxed) && self.store.log.stalled_for() < HUNG_DISK
    }

    /// Whether some disk is full, and the replicas that answer and have room are no majority.
    pub fn group_is_full(&self) -> bool {
        let peers = self.peers.lock();
        let healths = || peers.iter().filter_map(|peer| peer.health.as_ref());
        let full = healths().filter(|health| health.full).count() + usize::from(self.full.load(Relaxed));
        full > 0 && healths().count() + 1 - full <= peers.len() / 2
    }

    pub async fn end(&self) {
        self.ended.cancel();
        self.leader.send_replace(None);
        if let Some(raft) = self.raft.get() {
            drop(raft.shutdown().await);
        }
    }
}

fn raft_config() -> Arc<Config> {
    let config = Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        // An acknowledged entry does as well as a heartbeat.
        heartbeat_min_interval: Some(HEARTBEAT.as_millis() as u64 / 2),
        // The watchdog starts elections. openraft takes from these only how long it stays loyal to a leader
        // unless it is told otherwise, and how long a leader writes without hearing from a quorum.
        enable_elect: false,
        election_timeout_min: LOYALTY.as_millis() as u64 - 1,
        election_timeout_max: LOYALTY.as_millis() as u64,
        enable_pre_vote: Some(true),
        // Any start may be on an old disk.
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        // The state machine decides when to take a snapshot, and how much of the log to keep.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        install_snapshot_timeout: 600_000,
        max_payload_entries: 4096,
        backoff: Some("10ms 20ms ...100ms".into()),
        broadcast_submitted_on_append: Some(true),
        ..Config::default()
    };
    Arc::new(config.validate().expect("the settings are valid"))
}
