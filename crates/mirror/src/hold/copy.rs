//! One tenant's copy on this host, and the queue of disk work on it.
//!
//! The jobs of a copy run in order, and the copies run side by side, so a slow folder holds up no other. Once the
//! folder has been compared, commits go by its buffer and the log instead. A copy has at most one claim. Any fault ends the claim,
//! and the owner then compares afresh.
//!
//! A copy removes by itself only segments that its own generation has made and left behind. All else is a leftover.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use keelbox_chain::{Generation, Head, SegmentId, TenantId, TenantName};
use keelbox_commit::Ranges;
use keelbox_seal::TenantKey;
use keelbox_store::{Buffered, Chunk, Error, Extent, Faults, Folder, ScrubCursor, SetAside};
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};

use super::{Held, backlog::Queued, threads::Threads};
use crate::{
    Standing,
    host::Host,
    pair::PairLink,
    protocol::{Notice, Span, Ticket, span},
};

const NOT_KEPT: &str = "this host keeps no copy of the tenant";
/// How often placement hears of a copy that is being written to.
const WRITTEN_NEWS: Duration = Duration::from_secs(1);

pub(crate) struct Copy {
    pub(super) host: Arc<Host>,
    pub tenant: TenantId,
    pub name: TenantName,
    /// The tenant's first key, as the log has it.
    sealed_key: Bytes,
    pub folder: Folder,
    pub(super) bulk_threads: Threads,
    pub(super) unreadable_at: Mutex<Option<ScrubCursor>>,
    /// Has its comparison go ahead of idle tenants'.
    pub(super) write_waits: Notify,
    /// Keeps a removal from coming between a put and its check, which would take the bytes for lost.
    removal: RwLock<()>,
    state: Mutex<State>,
}

struct State {
    head: Head,
    /// False once a head has given this host no copy to keep current. The files stay until there is proof.
    wanted: bool,
    claim: Option<Claim>,
    last_claimed: Instant,
    was_claimed: bool,
    /// The folder's faults when the claim was told what it holds, once it has been.
    compared: Option<Faults>,
    /// The bytes that have been put or found for the claim. They are durable, here or in the log, by the
    /// time that it is told.
    promised: Ranges,
    /// When it was last written to, give or take [`WRITTEN_NEWS`].
    written: Option<Instant>,
    /// Segments from before this generation that it does not need.
    strays: BTreeSet<SegmentId>,
    jobs: VecDeque<Job>,
    working: bool,
}

/// An owner's attachment.
#[derive(Clone)]
pub(crate) struct Claim {
    pub ticket: Ticket,
    pub link: Arc<PairLink>,
}

enum Job {
    Compare {
        claim: Claim,
        generation: u64,
        keep: Vec<Extent>,
    },
    Put(Claim, Vec<(Chunk, Queued)>),
    Remove {
        generation: u64,
        segments: Vec<SegmentId>,
    },
    /// Work that must not pass a comparison.
    InTurn(Box<dyn FnOnce(&Copy) + Send>),
}

impl State {
    fn end_claim(&mut self, folder: &Folder, why: &str) {
        if let Some(Claim { ticket, link }) = self.claim.take() {
            folder.set_has_other_copies(false);
            self.last_claimed = self.last_claimed.max(link.last_heard());
            link.outbox.tell(Notice::Detached(ticket, why.to_owned()));
        }
    }

    fn is_claimed_by(&self, ticket: Ticket) -> bool {
        self.claim.as_ref().is_some_and(|claim| claim.ticket == ticket)
    }
}

impl Copy {
    pub(super) fn new(host: &Arc<Host>, head: &Head, key: &TenantKey) -> Arc<Self> {
        host.note_change(&head.descriptor().name, head.tenant());
        let state = State {
            head: head.clone(),
            wanted: true,
            claim: None,
            last_claimed: Instant::now(),
            was_claimed: false,
            compared: None,
            promised: Ranges::default(),
            written: None,
            strays: BTreeSet::new(),
            jobs: VecDeque::new(),
            working: false,
        };
        Arc::new(Self {
            host: host.clone(),
            tenant: head.tenant(),
            sealed_key: host.keys.seal_for_log(&host.machine, head, &key.without_later()),
            name: head.descriptor().name.clone(),
            folder: host.log.store().folder(&head.descriptor().name, head.tenant(), key),
            bulk_threads: Threads::default(),
            removal: RwLock::default(),
            unreadable_at: Mutex::default(),
            write_waits: Notify::new(),
            state: Mutex::new(state),
        })
    }

    /// What the log keeps with the commits of `head`'s generation. `None` if this host lacks their key.
    pub(super) fn key_for_log(&self, head: &Head) -> Option<Bytes> {
        if head.descriptor().later_key().is_none() {
            return Some(self.sealed_key.clone());
        }
        Some(self.host.keys.seal_for_log(&self.host.machine, head, &self.host.key_of(head).ok()?))
    }

    pub(super) fn learn(self: &Arc<Self>, head: &Head) {
        if head.descriptor().later_key().is_some() {
            // The folder learns the keys of each handle.
            drop(self.host.folder(head));
        }
        let mut state = self.state.lock();
        let (known, seen) = (state.head.rank(), head.rank());
        if seen < known {
            return;
        }
        // Every head is read again now and then, and placement must not spend a heartbeat's time on those.
        if seen > known || !state.wanted || !self.host.keeps(&state.head) {
            self.note_change();
        }
        if seen > known {
            self.folder.set_has_other_copies(false);
            if let Some(Claim { ticket, link }) = state.claim.take() {
                link.outbox.tell(Notice::Superseded(ticket, head.clone()));
            }
            (state.head, state.last_claimed) = (head.clone(), Instant::now());
            state.strays.clear();
        }
        state.wanted = self.host.keeps(&state.head);
        if !state.wanted {
            state.end_claim(&self.folder, NOT_KEPT);
        }
    }

    /// Call it after the change, or with the state locked.
    fn note_change(&self) {
        self.host.note_change(&self.name, self.tenant);
    }

    pub(super) fn standing(&self) -> Option<Standing> {
        let State { head, claim, was_claimed, wanted, .. } = &*self.state.lock();
        wanted.then(|| Standing {
            head: head.clone(),
            is_claimed: claim.is_some(),
            was_claimed: *was_claimed,
            shipped: None,
        })
    }

    /// Stops keeping the copy current.
    pub(super) fn let_go(&self) {
        let mut state = self.state.lock();
        self.note_change();
        state.wanted = false;
        state.end_claim(&self.folder, NOT_KEPT);
        drop(state);
        self.host.suspect(&self.name, self.tenant);
    }

    /// Notes segments that `generation` does not need, unless a later one is known.
    pub(super) fn add_strays(&self, generation: u64, strays: impl IntoIterator<Item = SegmentId>) {
        let mut state = self.state.lock();
        let before = state.strays.len();
        if state.head.generation().number == generation {
            state.strays.extend(strays);
        }
        if state.strays.len() > before {
            self.host.suspect(&self.name, self.tenant);
        }
    }

    /// Those of the segments that a restore has made, whose fence this host has not seen.
    pub(super) fn unfenced(&self, segments: impl IntoIterator<Item = SegmentId>) -> BTreeSet<SegmentId> {
        let generation = self.state.lock().head.generation().number;
        segments.into_iter().filter(|it| it.is_of_restore() && it.generation > generation).collect()
    }

    /// Has the leftovers looked at if any of these is [unfenced](Self::unfenced).
    pub(super) fn note_restores(&self, segments: impl IntoIterator<Item = SegmentId>) {
        if !self.unfenced(segments).is_empty() {
            self.host.suspect(&self.name, self.tenant);
        }
    }

    pub(super) fn strays(&self) -> BTreeSet<SegmentId> {
        self.state.lock().strays.clone()
    }

    /// Removes the strays of generations after `spared`, if the copy is at `generation`.
    pub(super) async fn remove_strays(
        self: &Arc<Self>,
        generation: Generation,
        spared: u64,
    ) -> Result<(), Error> {
        self.in_turn(move |copy| {
            let state = copy.state.lock();
            let mut strays = state.strays.clone();
            strays.retain(|stray| stray.generation > spared && state.head.generation() == generation);
            drop(state);
            copy.unpromise(&strays, || copy.folder.remove_strays(&strays))?;
            copy.state.lock().strays.retain(|stray| !strays.contains(stray));
            Ok(())
        })
        .await
    }

    pub(super) async fn remove_in_turn(self: &Arc<Self>, segments: BTreeSet<SegmentId>) -> Result<(), Error> {
        self.in_turn(move |copy| copy.unpromise(&segments, || copy.folder.remove_strays(&segments))).await
    }

    /// [`Folder::set_aside`], unless the copy is wanted again.
    pub(super) async fn set_aside(self: &Arc<Self>, newest: u64) -> Result<Option<SetAside>, Error> {
        let mark = self.host.machine.random();
        self.in_turn(
            move |copy| if copy.is_wanted() { Ok(None) } else { copy.folder.set_aside(newest, mark) },
        )
        .await
    }

    async fn in_turn<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (done, outcome) = oneshot::channel();
        self.state.lock().jobs.push_back(Job::InTurn(Box::new(|copy| drop(done.send(job(copy))))));
        self.work();
        outcome.await.unwrap_or_else(|_| Err(Error::Io("the host is stopping".to_owned())))
    }

    /// Takes back what was promised of segments that `remove` removes: before, so that no check misses them; and
    /// after, for a put that came in between.
    fn unpromise<'a>(
        &self,
        segments: impl IntoIterator<Item = &'a SegmentId> + Clone,
        remove: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let forget = || segments.clone().into_iter().for_each(|&it| self.state.lock().promised.remove(it));
        let _removal = self.removal.write();
        forget();
        remove().map(|()| forget())
    }

    pub(super) fn tombstone(&self) -> Option<Head> {
        Some(self.state.lock().head.clone()).filter(Head::is_deleted)
    }

    pub fn is_wanted(&self) -> bool {
        self.state.lock().wanted
    }

    pub(super) fn is_gone(&self) -> bool {
        let state = self.state.lock();
        !state.wanted && !state.working && state.jobs.is_empty()
    }

    /// The copy, if it is kept.
    pub(super) fn held(&self, now: Instant) -> Option<Held> {
        let state = self.state.lock();
        let unclaimed =
            now - state.claim.as_ref().map_or(state.last_claimed, |claim| claim.link.last_heard());
        let held = || Held { head: state.head.clone(), unclaimed, was_claimed: state.was_claimed };
        state.wanted.then(held)
    }

    /// The head, while another host counts on this copy.
    pub(super) fn claimed_head(&self) -> Option<Head> {
        let state = self.state.lock();
        state.claim.as_ref().map(|_| state.head.clone())
    }

    pub(super) fn was_written_since(&self, then: Instant) -> bool {
        self.state.lock().written.is_some_and(|at| at + WRITTEN_NEWS >= then)
    }

    /// What the folder should hold, while another host counts on this copy.
    pub(super) fn promised(&self) -> Option<Vec<Extent>> {
        let state = self.state.lock();
        state.claim.as_ref().map(|_| state.promised.prefixes())
    }

    /// Gives the copy to the generation of `head`, unless a newer one is known.
    pub(super) fn attach(&self, head: &Head, claim: Claim, keep: Vec<Extent>) -> bool {
        let mut state = self.state.lock();
        if !state.wanted || state.head.generation() != head.generation() {
            claim.link.outbox.tell(Notice::Superseded(claim.ticket, state.head.clone()));
            return false;
        }
        self.note_change();
        state.end_claim(&self.folder, "the owner has attached again");
        // Commits go only to segments that the claim's owner has itself written, from their first byte.
        self.folder.set_has_other_copies(true);
        (state.claim, state.was_claimed) = (Some(claim.clone()), true);
        (state.compared, state.promised) = (None, Ranges::default());
        state.jobs.push_back(Job::Compare { claim, generation: head.generation().number, keep });
        true
    }

    pub(super) fn detach(&self, ticket: Ticket, why: &str) {
        let mut state = self.state.lock();
        if state.is_claimed_by(ticket) {
            state.end_claim(&self.folder, why);
            self.note_change();
        }
    }

    pub(super) fn end_claim(&self, why: &str) {
        let mut state = self.state.lock();
        if state.claim.is_some() {
            state.end_claim(&self.folder, why);
            self.note_change();
        }
    }

    pub(super) fn is_claimed_by(&self, ticket: Ticket) -> bool {
        self.state.lock().is_claimed_by(ticket)
    }

    /// The disk has failed or changed, so nothing that the owner was told can be relied on.
    pub fn fault(&self, error: &Error) {
        self.host.metrics.faults.inc();
        tracing::debug!(tenant = %self.name, %error, "a copy has a fault");
        self.state.lock().end_claim(&self.folder, &error.to_string());
        self.note_change();
    }

    pub(super) fn is_compared(&self, ticket: Ticket) -> bool {
        let state = self.state.lock();
        state.compared.is_some() && state.is_claimed_by(ticket)
    }

    /// Queues a chunk to be put and synced in the folder itself, if the claim `ticket` still stands.
    pub(super) fn queue_put(&self, ticket: Ticket, chunk: (Chunk, Queued)) {
        let state = &mut *self.state.lock();
        let Some(claim) = state.claim.as_ref().filter(|claim| claim.ticket == ticket) else { return };
        if state.compared.is_none() {
            self.write_waits.notify_one();
        }
        match state.jobs.back_mut() {
            Some(Job::Put(earlier, batch)) if earlier.ticket == ticket => batch.push(chunk),
            _ => state.jobs.push_back(Job::Put(claim.clone(), vec![chunk])),
        }
    }

    pub(super) fn queue_removal(&self, ticket: Ticket, segments: Vec<SegmentId>) {
        let mut state = self.state.lock();
        if state.is_claimed_by(ticket) {
            let generation = state.head.generation().number;
            state.jobs.push_back(Job::Remove { generation, segments });
        }
    }

    /// Sees that the queued jobs get done.
    pub fn work(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if state.jobs.is_empty() || std::mem::replace(&mut state.working, true) {
            return;
        }
        let (is_comparison, copy) = (matches!(state.jobs[0], Job::Compare { .. }), self.clone());
        drop(state);
        let drain = move || {
            while let Some(job) = copy.next_job() {
                if let Err(error) = copy.run(job) {
                    copy.fault(&error);
                }
            }
        };
        if !is_comparison {
            return self.host.machine.system.spawn_blocking(Box::new(drain));
        }
        let (host, copy) = (self.host.clone(), self.clone());
        self.host.spawn(async move { host.comparisons.run(&host.machine, &copy.write_waits, drain).await });
    }

    fn next_job(&self) -> Option<Job> {
        let mut state = self.state.lock();
        state.working = !state.jobs.is_empty();
        state.jobs.pop_front()
    }

    fn run(&self, job: Job) -> Result<(), Error> {
        match job {
            Job::Compare { claim, generation, keep } => {
                self.check_readable()?;
                self.host.heads.save_new_holders(self.tenant)?;
                let strays = self.folder.strays(generation, &keep)?;
                let (mut holdings, faults) = self.folder.compare()?;
                // A replay can bring back the end of a released segment, which the owner must hear of to remove.
                let mut headless = self.folder.segments()?;
                self.note_restores(headless.iter().copied());
                headless.retain(|&segment| !self.folder.holds(Extent { segment, len: 1 }));
                holdings.extend(headless.into_iter().map(|segment| Extent { segment, len: 0 }));
                holdings.retain(|extent| !strays.contains(&extent.segment));
                self.add_strays(generation, strays);
                let mut promised = Ranges::default();
                holdings.iter().for_each(|extent| promised.add(extent.segment, 0..extent.len));
                if let Some(mut state) =
                    Some(self.state.lock()).filter(|state| state.is_claimed_by(claim.ticket))
                {
                    (state.compared, state.promised) = (Some(faults), promised);
                }
                claim.link.outbox.tell(Notice::Attached(claim.ticket, holdings));
            }
            Job::Put(claim, batch) => {
                let (chunks, _queued): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
                let spans = self.store(claim.ticket, &chunks)?;
                claim.link.outbox.tell(Notice::Synced(claim.ticket, spans));
            }
            Job::Remove { generation, segments } => {
                self.unpromise(&segments, || self.release(generation, &segments))?
            }
            Job::InTurn(job) => job(self),
        }
        Ok(())
    }

    /// Blocking. A published version of `generation` has left these segments behind. No head of another branch can
    /// need those that the generation made itself.
    pub(super) fn release(&self, generation: u64, segments: &[SegmentId]) -> Result<(), Error> {
        let (own, inherited): (Vec<_>, Vec<_>) = segments.iter().partition(|it| it.generation == generation);
        self.add_strays(generation, inherited);
        self.folder.remove(&own)
    }

    /// Blocking. Puts and syncs chunks, and returns where they lie.
    pub(super) fn store(&self, ticket: Ticket, chunks: &[Chunk]) -> Result<Vec<Span>, Error> {
        let _no_removal = self.removal.read();
        let _timed = self.host.log.time_folder_sync();
        chunks.iter().try_for_each(|chunk| self.promise(ticket, span(chunk), || self.folder.put(chunk)))?;
        self.sync().map(|()| chunks.iter().map(span).collect())
    }

    /// Takes a chunk into the folder's buffer, even if its claim has ended: it may be anchored, and the next owner may
    /// want it. No I/O.
    pub(super) fn accept(&self, ticket: Ticket, chunk: Chunk) -> Result<Buffered, Error> {
        self.promise(ticket, span(&chunk), || self.folder.accept(chunk))
    }

    fn promise<T>(
        &self,
        ticket: Ticket,
        (segment, range): Span,
        put: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        if !self.is_wanted() {
            return Err(Error::Io(NOT_KEPT.to_owned()));
        }
        if range.end - range.start > self.host.log.store().headroom().room_for_mirrors().spare_bytes {
            return Err(Error::DiskFull);
        }
        let done = put()?;
        let mut state = self.state.lock();
        if state.is_claimed_by(ticket) {
            state.promised.add(segment, range);
        }
        let now = Instant::now();
        if state.written.is_none_or(|at| now - at >= WRITTEN_NEWS) {
            state.written = Some(now);
            self.host.written.lock().insert(self.name.clone());
        }
        Ok(done)
    }

    /// Fails if the folder has lost bytes since it was compared for the claim. No I/O.
    pub(super) fn check_faults(&self) -> Result<(), Error> {
        let state = self.state.lock();
        state.claim.as_ref().and(state.compared).map_or(Ok(()), |faults| self.folder.check_faults(faults))
    }

    /// Blocking. Syncs the folder, and checks that it then holds all that was promised: a file that was rewound and
    /// then written to is long enough again, with a hole in it.
    fn sync(&self) -> Result<(), Error> {
        let mut lacking = self.state.lock().promised.prefixes();
        self.folder.sync()?;
        lacking.retain(|&extent| !self.folder.holds(extent));
        let state = self.state.lock();
        if lacking.iter().any(|extent| state.promised.covers(extent.segment, extent.len)) {
            return Err(Error::Io("bytes that were written have gone".to_owned()));
        }
        Ok(())
    }
}
