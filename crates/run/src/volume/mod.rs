//! One open volume: its link to the fleet, its cache, and the filesystem on top of them.
//!
//! ```text
//! fuse -> tree (POSIX) -> store (caches, batches) -> client (numbers, barriers) -> link -> dial
//! ```

mod catalog;
mod claims;
pub mod client;
mod clock;
mod collector;
mod dial;
mod early;
mod fuse;
mod link;
mod preview;
pub mod store;
pub mod tree;

use std::{
    cell::LazyCell,
    collections::{BTreeSet, VecDeque},
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::FutureExt;
use keelbox_machine::Machine;
use keelbox_volume::{
    holder::SessionId,
    protocol::{Failure, Verdict, check_name},
};
use parking_lot::{Condvar, Mutex};
use rustix::{fs::FileType, io::Errno, process};
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::dial::FIRST_CONTACT_LIMIT;
pub use self::{
    catalog::{delete, delete_on, list},
    early::PeerLane,
};
use self::{
    claims::Turn,
    clock::KernelsClock,
    collector::Collection,
    dial::Dialer,
    early::Exchange,
    link::Link,
    store::{Limits, Stop, Store},
    tree::{Mounted, SetInode, Tree},
};
pub(crate) use self::{
    fuse::{Device, serve_probe, widen_read_ahead},
    preview::Preview,
};
use crate::sandbox::{sync_calls::SyncCalls, syncer::Syncer};

/// The kernel lets go of a deleted file a moment after its last handle. An `O_PATH` descriptor can hold it for ever.
const FREE_PATIENCE: Duration = Duration::from_secs(1);
const FREE_POLL: Duration = Duration::from_millis(1);
/// Between two claims to room that another volume has claimed.
const CLAIM_POLL: Duration = Duration::from_millis(20);
/// They outlast a paused run's connection. But two runs' writes could wait for each other's locks for ever.
const MAX_CLAIM_POLLS: u32 = 4000;

/// How to reach a tenant.
#[derive(Clone)]
pub struct Login {
    /// `records` addresses of any hosts, or a balancer's.
    pub addresses: Vec<String>,
    /// The fleet's certificate authority, as PEM.
    pub ca: Vec<u8>,
    pub tenant: String,
    pub secret: String,
    /// Where to find the next secret, once that one has ended.
    pub secret_file: Option<Arc<crate::secret::SecretFile>>,
}

/// What a run asks of its tenant.
#[derive(Clone, Default)]
pub struct Terms {
    /// It dials only the given addresses, and never the owner's own.
    pub is_indirect: bool,
    /// A run with none can only speak early, and to the outside.
    pub volume: Option<String>,
    /// Whether it has lanes to the records or to other runs.
    pub is_early: bool,
    /// Whether it has any to other runs.
    pub has_peers: bool,
    /// The ports that those runs may call.
    pub served: BTreeSet<u16>,
    /// It takes the volume only from this session.
    pub succeeds: Option<SessionId>,
    /// It makes no volume.
    pub must_exist: bool,
}

/// Why a volume could not be opened, or is gone for good. The text is for the user.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Lost(pub String);

impl Lost {
    /// Whether the program has heard something that an owner has taken with it.
    pub fn is_of_answers(&self) -> bool {
        *self == Failure::AnswersLost.into()
    }

    /// Whether somebody has ended a session that was open.
    pub(crate) fn is_end_of_session(&self) -> bool {
        [Failure::TakenOver, Failure::Restored, Failure::Deleted].map(Self::from).contains(self)
    }
}

impl From<Failure> for Lost {
    fn from(failure: Failure) -> Self {
        Self(failure.to_string())
    }
}

/// An open volume. Cheap to clone.
#[derive(Clone)]
pub struct Volume {
    shared: Arc<Shared>,
    session: SessionId,
    has_files: bool,
    has_evicted_a_run: bool,
    trouble: Arc<Mutex<Option<String>>>,
    _link: Arc<AbortOnDropHandle<()>>,
}

struct Shared {
    machine: Machine,
    runtime: Handle,
    state: Mutex<State>,
    /// Wakes the link.
    has_news: Notify,
    /// Notified whenever the fleet has anchored or confirmed something.
    has_answered: Notify,
    /// Notified whenever an owner or a peer has been found, or a peer has called.
    has_company: Notify,
    /// See [`Turn`].
    claiming: tokio::sync::Mutex<()>,
    /// Wakes the collector.
    wants_round: Condvar,
    is_room_short: watch::Sender<bool>,
    lost: watch::Sender<Option<Lost>>,
    /// Each call under way holds a clone.
    calls: Arc<()>,
}

struct State {
    store: Store,
    mounted: Mounted,
    /// Each with its number, in order. Their holders bound them.
    barriers: VecDeque<(u64, Pass)>,
    exchange: Exchange,
    collection: Collection,
    /// While it is mounted.
    clock: Option<KernelsClock>,
    /// As last told to [`Shared::is_room_short`].
    was_room_short: bool,
    lost: Option<Lost>,
}

type Pass = oneshot::Sender<Result<(), Lost>>;

impl Volume {
    pub async fn open_on(machine: Machine, login: Login, name: &str, limits: Limits) -> Result<Self, Lost> {
        Self::open(machine, login, Terms { volume: Some(name.into()), ..Terms::default() }, limits).await
    }

    /// Takes the volume over, or makes it. Its tasks run on the current tokio runtime.
    pub async fn open(machine: Machine, login: Login, terms: Terms, limits: Limits) -> Result<Self, Lost> {
        terms.volume.as_deref().map(check_name).transpose()?;
        let dialer = Dialer::new(machine.clone(), login)?;
        let (store, mounted) = (Store::new(limits), Mounted::new(machine.random()));
        let state = Mutex::new(State {
            store,
            mounted,
            barriers: VecDeque::new(),
            exchange: Exchange::new(terms.served.clone()),
            collection: Collection::default(),
            clock: None,
            was_room_short: false,
            lost: None,
        });
        let shared = Arc::new(Shared {
            machine,
            runtime: Handle::current(),
            state,
            has_news: Notify::new(),
            has_answered: Notify::new(),
            has_company: Notify::new(),
            claiming: Default::default(),
            wants_round: Condvar::new(),
            is_room_short: watch::Sender::default(),
            lost: watch::Sender::default(),
            calls: Arc::default(),
        });
        let (has_files, trouble) = (terms.volume.is_some(), dialer.trouble.clone());
        let (link, connection) = Link::open(shared.clone(), dialer, terms).await?;
        let (session, has_evicted_a_run) = (link.session, link.has_evicted_a_run);
        let _link = Arc::new(AbortOnDropHandle::new(tokio::spawn(link.run(connection))));
        let volume = Self { shared, session, has_files, has_evicted_a_run, trouble, _link };
        if !has_files {
            return Ok(volume);
        }
        volume.shared.state.lock().store.note_opening();
        let (uid, gid) = (process::geteuid().as_raw(), process::getegid().as_raw());
        if volume.call(|tree| tree.mount(uid, gid)).await.is_err() {
            return Err(volume.shared.lost.borrow().clone().unwrap_or(Failure::UnknownFormat.into()));
        }
        tokio::spawn(volume.clone().reap_orphans());
        Ok(volume)
    }

    pub fn session(&self) -> SessionId {
        self.session
    }

    /// Whether the session that had the volume before was still connected to the owner.
    pub fn has_evicted_a_run(&self) -> bool {
        self.has_evicted_a_run
    }

    /// Resolves when the fleet next anchors or confirms anything, counting from this call.
    pub fn next_answer(&self) -> impl Future<Output = ()> {
        self.shared.has_answered.notified()
    }

    /// What was last wrong with the link, unless the fleet has answered since.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    /// Serves a mount on threads of its own, until it is unmounted.
    pub(crate) fn serve(&self, device: Device, syncer: Syncer, sync_calls: SyncCalls) -> io::Result<()> {
        self.shared.state.lock().clock = Some(KernelsClock::new()?);
        device.serve(self.clone(), sync_calls.missed.clone())?;
        collector::start(self.clone(), syncer, sync_calls)
    }

    /// Starts a barrier now, whether or not the result is polled. It covers all that the program can see.
    pub fn barrier(&self) -> Barrier {
        let (pass, passed) = oneshot::channel();
        let rests_on_nothing = |state: &State| state.lost.is_none() && state.is_settled();
        if !self.has_files && rests_on_nothing(&self.shared.state.lock()) {
            let _ = pass.send(Ok(()));
        } else {
            self.collect_for(pass);
        }
        Barrier(passed)
    }

    /// A barrier for a call that the collector may itself be waiting for.
    fn barrier_without_collecting(&self) -> Barrier {
        let (pass, passed) = oneshot::channel();
        self.shared.state.lock().start_barrier(pass);
        self.shared.has_news.notify_one();
        Barrier(passed)
    }

    /// Resolves when the volume is gone. No barrier passes after that.
    pub async fn lost(&self) -> Lost {
        let mut changes = self.shared.lost.subscribe();
        let lost = changes.wait_for(Option::is_some).await.ok().and_then(|lost| lost.clone());
        lost.expect("this handle keeps the sender")
    }

    /// Runs one call of the filesystem, again and again until it has all that it needs. Like anything that the
    /// program learns, its result may leave only after a barrier.
    pub async fn call<T>(&self, mut body: impl FnMut(&mut Tree) -> Result<T, Stop>) -> Result<T, Errno> {
        // The first reply may have been made before the owner had freed what a delete left as garbage.
        let (mut barriers_due, mut has_looked, mut turn) = (2_u8, false, None::<Turn>);
        let mut polls = 0..MAX_CLAIM_POLLS;
        let _under_way = self.shared.calls.clone();
        loop {
            let with_claim = |tree: &mut Tree| {
                tree.store.claims.granted_bytes = turn.as_ref().map(|it| it.bytes);
                let result = body(tree);
                tree.store.claims.granted_bytes = None;
                self.announce_room_taken_alone(tree.store);
                result
            };
            match self.shared.attempt(with_claim) {
                Ok(value) => return Ok(value),
                Err(Stop::Failed(errno)) => return Err(errno),
                Err(Stop::Wait(until)) => until.cancelled().await,
                Err(Stop::NoRoom { .. }) if !has_looked => {
                    self.forget_ended_writes().await;
                    has_looked = true;
                }
                // What it needs may change while it waits for its turn.
                Err(Stop::NoRoom { needed_bytes: Some(_) }) if turn.is_none() => {
                    turn = Some(Turn::take(self).await)
                }
                Err(Stop::NoRoom { needed_bytes }) => {
                    let mut is_certain = false;
                    if let Some((bytes, mut own)) = needed_bytes.zip(turn.take()) {
                        let verdict = own.claim(bytes).await?;
                        turn = (verdict == Verdict::Granted).then_some(own);
                        match verdict {
                            Verdict::Granted => continue,
                            Verdict::Later if polls.next().is_none() => return Err(Errno::NOSPC),
                            Verdict::Later => sleep(CLAIM_POLL).await,
                            Verdict::NoRoom if barriers_due == 0 => return Err(Errno::NOSPC),
                            Verdict::NoRoom => is_certain = true,
                        }
                    }
                    self.wait_for_frees().await;
                    if is_certain && barriers_due == 1 {
                        self.wait_for_sweep().await;
                    }
                    self.barrier_without_collecting().await.map_err(|_| Errno::IO)?;
                    (barriers_due, has_looked) = (barriers_due.saturating_sub(is_certain.into()), false);
                }
            }
        }
    }

    /// Lets the writes that have been cut short give their room back.
    ///
    /// A look at a thread waits for its `exec`, which may wait for a lock that our caller holds. So this does not wait long.
    async fn forget_ended_writes(&self) {
        let shared = self.shared.clone();
        let (is_done, writes) = {
            let promises = &shared.state.lock().store.promises;
            (promises.is_done.clone(), promises.all())
        };
        let Some(is_done) = is_done.filter(|_| !writes.is_empty()) else { return };
        let look = move || {
            for (thread, number) in writes.into_iter().filter(|(thread, _)| is_done(*thread)) {
                shared.state.lock().store.promises.end(thread, number);
            }
        };
        let _ = timeout(FREE_PATIENCE, self.shared.runtime.spawn_blocking(look)).await;
    }

    async fn wait_for_sweep(&self) {
        let mut has_asked = false;
        let mut ask = |tree: &mut Tree| tree.store.swept_usage(&mut has_asked);
        while let Err(Stop::Wait(until)) = self.shared.attempt(&mut ask) {
            until.cancelled().await;
        }
    }

    /// Lets the files that have just been deleted give their room back.
    async fn wait_for_frees(&self) {
        let state = &self.shared.state;
        let freed = async {
            while state.lock().mounted.handles.is_freeing() {
                sleep(FREE_POLL).await;
            }
        };
        if timeout(FREE_PATIENCE, freed).await.is_err() {
            state.lock().mounted.handles.stop_awaiting_frees();
        }
    }

    /// Takes this long, and says whether the fleet has anchored or confirmed nothing meanwhile, though it was asked.
    pub async fn is_silent_for(&self, time: Duration) -> bool {
        let answered = self.shared.has_answered.notified();
        drop(self.barrier_without_collecting());
        sleep(time).await;
        answered.now_or_never().is_none()
    }

    pub fn has_call_under_way(&self) -> bool {
        Arc::strong_count(&self.shared.calls) > 1
    }

    async fn reap_orphans(self) -> Result<(), Errno> {
        self.for_each_orphan(|tree, orphan| tree.reap(orphan)).await
    }

    /// Call it when no process is left. The kernel may not let go of the last deleted files before the mount ends.
    async fn empty_orphans(&self) -> Result<(), Errno> {
        self.for_each_orphan(|tree, orphan| {
            let inode = tree.inode(orphan)?;
            if inode.kind() == FileType::RegularFile && inode.size > 0 {
                tree.set_inode(orphan, SetInode { size: Some(0), ..SetInode::default() })?;
            }
            Ok(())
        })
        .await
    }

    async fn for_each_orphan(&self, act: impl Fn(&mut Tree, u64) -> Result<(), Stop>) -> Result<(), Errno> {
        let mut last = Some(0);
        while let Some(after) = last {
            let step =
                |tree: &mut Tree| tree.next_orphan(after)?.map(|it| act(tree, it).map(|()| it)).transpose();
            last = self.call(step).await?;
        }
        Ok(())
    }
}

impl Shared {
    fn attempt<T>(&self, body: impl FnOnce(&mut Tree) -> Result<T, Stop>) -> Result<T, Stop> {
        let mut state = self.state.lock();
        let State { store, mounted, clock, lost: None, .. } = &mut *state else {
            return Err(Errno::IO.into());
        };
        #[allow(
            clippy::disallowed_methods,
            reason = "a program compares its files' times with its own clock"
        )]
        let now = LazyCell::new(|| {
            clock.as_ref().map_or_else(|| self.machine.wall_time().into(), KernelsClock::now)
        });
        let result = body(&mut Tree { store, mounted, clock: &|| *now });
        if std::mem::take(&mut mounted.has_used_time)
            && let Some(clock) = clock
        {
            clock.advance();
        }
        store.end_call();
        let has_news = std::mem::take(&mut store.has_news);
        self.note_room(&mut state);
        drop(state);
        if has_news {
            self.has_news.notify_one();
        }
        result
    }

    fn note_room(&self, state: &mut State) {
        let is_short = fuse::room::is_short(&state.store, &state.mounted);
        if std::mem::replace(&mut state.was_room_short, is_short) != is_short {
            self.is_room_short.send_replace(is_short);
        }
    }

    fn lose(&self, lost: Lost) {
        let mut state = self.state.lock();
        // The first reason is the true one.
        let lost = state.lost.get_or_insert(lost).clone();
        self.lost.send_replace(Some(lost.clone()));
        state.barriers.drain(..).for_each(|(_, pass)| drop(pass.send(Err(lost.clone()))));
        state.store.abandon();
        state.exchange.abandon();
    }
}

impl State {
    fn start_barrier(&mut self, pass: Pass) {
        if let Some(lost) = &self.lost {
            let _ = pass.send(Err(lost.clone()));
        } else {
            let number = self.store.client.barrier();
            self.barriers.push_back((number, pass));
            self.pass_barriers();
        }
    }

    fn pass_barriers(&mut self) {
        let passed = self.store.client.barriers_passed();
        while let Some((_, pass)) = self.barriers.pop_front_if(|(number, _)| *number <= passed) {
            let _ = pass.send(Ok(()));
        }
    }
}

/// Resolves once every change made before it is anchored, and a ledger operation sent after it has confirmed
/// the generation and the session. That covers all that the program had heard early too.
pub struct Barrier(oneshot::Receiver<Result<(), Lost>>);

impl Future for Barrier {
    type Output = Result<(), Lost>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let closed = |_| Err(Lost("the volume has been closed".into()));
        Pin::new(&mut self.0).poll(context).map(|passed| passed.unwrap_or_else(closed))
    }
}

fn unexpected() -> Lost {
    Lost("the owner's answer does not fit the request".into())
}
