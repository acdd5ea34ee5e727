//! One generation of one tenant, and its attachment to each mirror.
//!
//! This is the shell around the [`Tally`]: it turns the generation's commits into orders, the mirrors' notices
//! into entries in the tally, and the tally into [`Progress`].
//!
//! A shipment is tended a few times a second until it comes to **rest**, when only an event can change it. Every event
//! [rouses](Shipment::rouse) it, so the cost follows the tenants that are busy.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_chain::{Head, HostName, SegmentId, TenantId};
use keelbox_commit::{Durable, Quorum, Tally};
use keelbox_store::{Chunk, Extent, Faults, Folder};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use super::{Progress, Shipping, peer::Used, spread::Spread};
use crate::{
    directory::BulkClient,
    heal::Healer,
    host::Host,
    protocol::{Order, PIECE_BYTES, Span, Ticket, span},
};

/// How long writes are still taken, and wait, with no whole mirror. It covers a boot or a new link.
const WRITABLE_GRACE: Duration = Duration::from_secs(1);
/// A mirror counts as whole while it gets within this time all that was durable at its start.
const MAX_LAG: Duration = Duration::from_secs(1);
/// A mirror that is heard but syncs nothing for this long is compared afresh, and absent until it has been.
const STUCK: Duration = Duration::from_secs(15);
/// The pause before asking again a mirror that gave an attachment up.
const REATTACH: Duration = Duration::from_millis(500);

pub(super) type OnDurable = Box<dyn Fn() + Send + Sync>;
/// The shipments that are not at rest, each once.
pub(super) type Restless = Arc<Mutex<Vec<(TenantId, Weak<Shipment>)>>>;

pub(super) struct Shipment {
    pub host: Arc<Host>,
    pub healer: Arc<Healer>,
    pub head: Head,
    pub folder: Folder,
    /// The folder's, when the generation began.
    pub faults: Faults,
    on_durable: OnDurable,
    pub peers: Vec<Used>,
    pub state: Mutex<State>,
    pub progress: watch::Sender<Progress>,
    /// See [`Shipper::has_far_to_go`](super::Shipper::has_far_to_go).
    pub has_far_to_go: AtomicBool,
    /// What its peers' windows have been told of the next commit.
    pub coming_bytes: AtomicU64,
    /// Wakes those who wait for bytes to be synced.
    pub changed: Notify,
    /// Wakes the task that cleans [`State::unreadable`] away.
    pub found_unreadable: Notify,
    /// Has the comparison of this host's own folder go ahead of idle tenants'.
    pub write_waits: Notify,
    restless: Restless,
    me: Weak<Self>,
}

pub(super) struct State {
    pub tally: Tally,
    spread: Spread,
    began: Instant,
    /// What [`Shipment::on_durable`] was last called for.
    announced: Durable,
    /// The number of the newest commit whose anchor rides.
    last_rider: u64,
    last_commit: u64,
    /// One for each peer.
    pub mirrors: Vec<Mirror>,
    /// Segments that no host can read, and that are all that a mirror lacks.
    pub unreadable: Vec<SegmentId>,
    open: bool,
    /// See [`Progress::is_owner_whole`].
    is_owner_whole: bool,
    is_resting: bool,
    /// It has had a commit since it was last tended.
    has_committed: bool,
    /// Some mirror has been whole in this generation, or none is needed.
    was_mirrored: bool,
    /// Until when writes are taken, if no mirror is whole by then.
    pub writable_until: Instant,
    /// A write has been held back since a mirror was last whole.
    pub is_write_waiting: bool,
}

pub(super) struct Mirror {
    pub attachment: Option<Attachment>,
    /// `None` once it must be sent nothing more.
    retry_at: Option<Instant>,
    /// The newest commit that its attachments so far may have brought it.
    reached: u64,
    /// This generation's fence has made it a holder, so it probably has nothing.
    is_new: bool,
    /// The last attachment was given up by the mirror, which has been logged.
    dismissed: bool,
}

pub(super) struct Attachment {
    pub ticket: Ticket,
    pub bulk: BulkClient,
    /// The mirror has said what it holds.
    pub compared: bool,
    /// It is whole, or less than [`MAX_LAG`] behind.
    pub current: bool,
    /// What it lacked at a recent moment. Of two busy mirrors, the slower may never be quite level.
    lacked: Option<(Instant, Vec<Extent>)>,
    /// When it was last level or synced something.
    moved: Instant,
    pub catching_up: bool,
    /// Its catching up waits for room on the link.
    pub awaits_turn: bool,
    /// When each of its bulk calls that have no answer was sent, the oldest first.
    pub under_way: Vec<Instant>,
}

impl State {
    /// The number of the mirror that `ticket` is for, while the ticket lasts.
    pub fn find(&mut self, ticket: Ticket) -> Option<(usize, &mut Attachment)> {
        attachments(&mut self.mirrors).find(|(_, attachment)| attachment.ticket == ticket)
    }

    fn judge_lag(&mut self, now: Instant) {
        for (index, attachment) in attachments(&mut self.mirrors).filter(|(_, it)| it.compared) {
            if self.tally.is_whole(index) {
                attachment.moved = now;
            }
            match &attachment.lacked {
                // With nothing lacking, it is for the commits that are not yet durable to show.
                Some((_, lacked)) if self.tally.has(index, lacked) => {
                    attachment.current |= !lacked.is_empty()
                }
                Some((since, _)) if now < *since + MAX_LAG => continue,
                Some(_) => attachment.current = false,
                None => {}
            }
            attachment.lacked = Some((now, self.tally.lacks(index)));
        }
    }

    fn review_zones(&mut self, now: Instant) {
        // At first none has been compared, and the nearest would be the first to count.
        let keeps_up = |holder: usize| {
            now < self.began + MAX_LAG
                || self.mirrors.get(holder).map_or(self.is_owner_whole, Mirror::is_current)
        };
        self.tally.span(self.spread.review(!self.tally.is_settled(), keeps_up, now));
    }

    pub fn lacking_bytes(&self, index: usize) -> u64 {
        let lacking = |extent: Extent| Some(extent.len - self.tally.lacks_from(index, extent)?);
        self.tally.lacks(index).into_iter().filter_map(lacking).sum()
    }

    pub fn has_current(&self) -> bool {
        self.mirrors.iter().any(Mirror::is_current)
    }
}

impl Mirror {
    fn is_compared(&self) -> bool {
        self.attachment.as_ref().is_some_and(|attachment| attachment.compared)
    }

    /// It is whole, or is being compared and has done nothing wrong.
    pub fn may_count(&self) -> bool {
        self.attachment.as_ref().is_some_and(|it| it.current || !it.compared && !self.dismissed)
    }

    pub fn is_current(&self) -> bool {
        self.attachment.as_ref().is_some_and(|attachment| attachment.current)
    }
}

pub(super) fn attachments(mirrors: &mut [Mirror]) -> impl Iterator<Item = (usize, &mut Attachment)> {
    mirrors.iter_mut().enumerate().filter_map(|(index, mirror)| Some((index, mirror.attachment.as_mut()?)))
}

/// Adds an open shipment to the host's gauges, or with a `sign` of -1 takes it off.
fn count(host: &Host, head: &Head, progress: &Progress, sign: i64) {
    let missing = head.descriptor().mirrors.iter().filter(|mirror| !progress.whole.contains(mirror));
    host.metrics.missing_copies.inc_by(sign * missing.count() as i64);
    host.metrics.unwritable_tenants.inc_by(sign * i64::from(!progress.writable));
}

impl Shipment {
    pub fn new(
        Shipping { host, healer, holder, restless, .. }: &Shipping,
        head: &Head,
        folder: Folder,
        needs: &[Extent],
        peers: Vec<Used>,
        writable_until: Option<Instant>,
        on_durable: OnDurable,
    ) -> Arc<Self> {
        let (now, quorum) = (Instant::now(), Quorum::with_mirrors(head.descriptor().mirrors.len()));
        let tally = Tally::new(head.version().number, needs, peers.len(), quorum);
        let announced = tally.durable();
        let spread = if head.descriptor().former.is_empty() || quorum == Quorum::Owner {
            Spread::default()
        } else {
            Spread::new(peers.iter().map(|it| &it.name).chain([&host.me.host]), &host.zones.lock())
        };
        let before = holder.standing(head.tenant());
        let is_new = |peer: &Used| {
            before.as_ref().is_some_and(|it| it.head.descriptor().holders().all(|it| *it != peer.name))
        };
        let mirror = |peer| Mirror {
            attachment: None,
            retry_at: Some(now),
            reached: 0,
            is_new: is_new(peer),
            dismissed: false,
        };
        let mirrors = peers.iter().map(mirror).collect();
        let writable_until = writable_until.unwrap_or(now + WRITABLE_GRACE);
        let writable = now < writable_until;
        let progress = Progress { writable, ..Progress::default() };
        count(host, head, &progress, 1);
        Arc::new_cyclic(|me| Self {
            host: host.clone(),
            healer: healer.clone(),
            head: head.clone(),
            faults: folder.faults(),
            on_durable,
            folder,
            peers,
            state: Mutex::new(State {
                tally,
                spread,
                began: now,
                announced,
                last_rider: 0,
                last_commit: head.version().number,
                mirrors,
                unreadable: Vec::new(),
                open: true,
                is_owner_whole: false,
                is_resting: false,
                has_committed: false,
                was_mirrored: false,
                writable_until,
                is_write_waiting: false,
            }),
            progress: watch::Sender::new(progress),
            has_far_to_go: AtomicBool::new(false),
            coming_bytes: AtomicU64::new(0),
            changed: Notify::new(),
            found_unreadable: Notify::new(),
            write_waits: Notify::new(),
            restless: restless.clone(),
            me: me.clone(),
        })
    }

    pub fn is_open(&self) -> bool {
        self.state.lock().open
    }

    /// What a whole copy takes.
    pub fn bytes(&self) -> u64 {
        self.state.lock().tally.needs().iter().map(|extent| extent.len).sum()
    }

    /// What the mirrors that are catching up still lack, but for one.
    pub fn uncopied_bytes(&self, except: &HostName) -> u64 {
        let state = self.state.lock();
        let is_filling = |&index: &usize| {
            let mirror = &state.mirrors[index];
            mirror.is_compared() && !mirror.is_current() && self.peers[index].name != *except
        };
        (0..self.peers.len()).filter(is_filling).map(|index| state.lacking_bytes(index)).sum()
    }

    pub fn note_change(&self) {
        self.host.note_change(&self.head.descriptor().name, self.head.tenant());
    }

    pub fn commit(
        self: &Arc<Self>,
        number: u64,
        chunks: &[Chunk],
        needs: &[Extent],
        dropped: &[SegmentId],
        rides: bool,
    ) {
        let bytes = chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum();
        let state = &mut *self.state.lock();
        state.tally.commit(number, needs, dropped);
        state.last_commit = number;
        if rides {
            state.last_rider = number;
        }
        if !std::mem::replace(&mut state.has_committed, true) {
            self.write_waits.notify_one();
        }
        let mut large = Vec::new();
        for (index, attachment) in attachments(&mut state.mirrors) {
            // On the live link, every other tenant's commits would wait behind it. Without room, it leaves a gap.
            if bytes > PIECE_BYTES && attachment.compared {
                let room =
                    u32::try_from(bytes).ok().and_then(|bytes| self.peers[index].urgent_room_now(bytes));
                large.extend(room.map(|room| (attachment.ticket, room)));
            } else if self.peers[index].put(attachment.ticket, chunks, bytes, attachment.compared) {
                chunks.iter().map(span).for_each(|(segment, range)| state.tally.sent(index, segment, range));
                self.host.metrics.shipped_bytes.inc_by(bytes);
            }
        }
        for (ticket, room) in large {
            self.host.metrics.shipped_bytes.inc_by(bytes);
            self.send(state, ticket, chunks.to_vec(), false, room);
        }
        self.fill_gaps(state);
        self.publish(state, false);
    }

    pub fn release(&self, segments: &[SegmentId]) {
        if segments.is_empty() {
            return;
        }
        let state = &mut *self.state.lock();
        segments.iter().for_each(|&segment| state.tally.release(segment));
        for (index, attachment) in attachments(&mut state.mirrors) {
            self.peers[index].send(Order::Remove(attachment.ticket, segments.to_vec()));
        }
        self.publish(state, false);
    }

    pub async fn level(&self) {
        self.until(|state| {
            (0..self.peers.len())
                .all(|index| !state.mirrors[index].is_current() || state.tally.is_whole(index))
        })
        .await;
    }

    pub async fn until(&self, holds: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }

    pub fn close(&self) {
        let state = &mut *self.state.lock();
        if !std::mem::take(&mut state.open) {
            return;
        }
        self.folder.set_has_other_copies(false);
        let level =
            attachments(&mut state.mirrors).filter(|(index, it)| it.compared && state.tally.is_whole(*index));
        let whole = level.map(|(index, _)| self.peers[index].name.clone()).collect();
        let is_owner_whole = state.tally.is_whole(state.tally.owner());
        let last = self.progress.send_replace(Progress { whole, is_owner_whole, ..Progress::default() });
        count(&self.host, &self.head, &last, -1);
        self.rouse(state);
        self.note_change();
        (0..self.peers.len()).for_each(|index| self.end_attachment(state, index));
        self.changed.notify_waiters();
    }

    pub fn confine(&self, number: u64, these: &[&HostName]) -> bool {
        let state = &mut *self.state.lock();
        let others =
            state.mirrors.iter_mut().zip(&self.peers).filter(|(_, peer)| !these.contains(&&peer.name));
        let others = Vec::from_iter(others.map(|(mirror, _)| mirror));
        let is_confined = others.iter().all(|it| it.attachment.is_none() && it.reached < number);
        others.into_iter().filter(|_| is_confined).for_each(|it| it.retry_at = None);
        is_confined
    }

    /// A write is being held back, so whoever has yet to compare a folder for it should do that first.
    pub fn note_waiting_write(&self) {
        let state = &mut *self.state.lock();
        if !std::mem::replace(&mut state.is_write_waiting, true) {
            self.write_waits.notify_one();
            for (index, attachment) in attachments(&mut state.mirrors).filter(|(_, it)| !it.compared) {
                self.peers[index].send(Order::Hurry(attachment.ticket));
            }
        }
    }

    /// Ends a rest. All was well until now, so every time-out starts afresh.
    pub fn rouse(&self, state: &mut State) {
        if std::mem::take(&mut state.is_resting) {
            let now = Instant::now();
            state.writable_until = now + WRITABLE_GRACE;
            attachments(&mut state.mirrors).for_each(|(_, it)| (it.moved, it.lacked) = (now, None));
            self.restless.lock().push((self.head.tenant(), self.me.clone()));
        }
    }

    /// Comes to rest if it takes writes, and each mirror is level or out of reach. A link that comes up rouses it.
    pub fn try_to_rest(&self) -> bool {
        let state = &mut *self.state.lock();
        let has_committed = std::mem::take(&mut state.has_committed);
        let is_still = |(index, mirror): (usize, &Mirror)| match &mirror.attachment {
            Some(it) => {
                it.current && !it.catching_up && it.under_way.is_empty() && state.tally.is_whole(index)
            }
            None => !self.peers[index].is_connected(),
        };
        state.is_resting = state.open
            && !has_committed
            && state.tally.is_settled()
            && (state.has_current() || self.head.descriptor().mirrors.is_empty())
            && state.mirrors.iter().enumerate().all(is_still);
        state.is_resting
    }

    pub fn is_resting(&self) -> bool {
        self.state.lock().is_resting
    }

    /// Attaches to mirrors that can be reached again, and retries what has stalled.
    pub fn tend(self: &Arc<Self>) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        self.rouse(state);
        for (mirror, peer) in state.mirrors.iter_mut().zip(&self.peers) {
            let is_due = mirror.retry_at.is_some_and(|at| at <= now);
            if state.open && mirror.attachment.is_none() && is_due && peer.is_connected() {
                let ticket = Ticket(self.host.machine.random());
                let bulk = peer.attach(ticket, Arc::downgrade(self), self.head.clone(), state.tally.needs());
                let attach = |bulk| Attachment {
                    ticket,
                    bulk,
                    compared: false,
                    current: false,
                    lacked: None,
                    moved: now,
                    catching_up: false,
                    awaits_turn: false,
                    under_way: Vec::new(),
                };
                mirror.attachment = bulk.map(attach);
                if state.is_write_waiting {
                    peer.send(Order::Hurry(ticket));
                }
            }
        }
        state.judge_lag(now);
        for index in 0..self.peers.len() {
            let Some(attachment) = &mut state.mirrors[index].attachment else { continue };
            // One that only waits behind others is not stuck while they move.
            let in_line = attachment.under_way.first().copied().or(attachment.awaits_turn.then_some(now));
            let stored = in_line.and_then(|sent| self.peers[index].last_stored(sent));
            if let Some(moved) = stored.max(self.peers[index].last_crowded()) {
                attachment.moved = attachment.moved.max(moved);
            }
            if attachment.compared && now > attachment.moved + STUCK {
                self.end_attachment(state, index);
            }
        }
        self.fill_gaps(state);
        self.publish(state, true);
    }

    pub fn attached(self: &Arc<Self>, ticket: Ticket, holdings: &[Extent]) {
        let state = &mut *self.state.lock();
        let Some((index, attachment)) = state.find(ticket) else { return };
        (attachment.compared, attachment.moved) = (true, Instant::now());
        if state.last_rider > state.tally.durable().number() {
            state.tally.exclude_through(index, state.last_rider);
            self.host.spawn(self.clone().count_once_confirmed(ticket));
        }
        state.tally.synced(index, holdings.iter().map(|extent| (extent.segment, 0..extent.len)));
        let held = holdings.iter().map(|extent| extent.segment);
        let released_meanwhile: Vec<_> = held.filter(|&segment| state.tally.is_released(segment)).collect();
        if !released_meanwhile.is_empty() {
            self.peers[index].send(Order::Remove(ticket, released_meanwhile));
        }
        self.fill_gaps(state);
        self.publish(state, true);
    }

    /// A rider that is older than an attachment may have been published by a ledger that has since been lost. The mirror may
    /// then have told a successor that it has no such commit. A forced ledger confirms no generation from before.
    async fn count_once_confirmed(self: Arc<Self>, ticket: Ticket) {
        let (ledger, head, me) = (&self.host.ledger, &self.head, self.me.clone());
        let confirmation =
            ledger.confirm(ledger.group_of(&head.descriptor().name), head.tenant(), head.generation());
        drop(self);
        if confirmation.await
            && let Some(shipment) = me.upgrade()
            && let state = &mut *shipment.state.lock()
            && let Some((index, _)) = state.find(ticket)
        {
            state.tally.exclude_through(index, 0);
            shipment.publish(state, false);
        }
    }

    pub fn synced(&self, ticket: Ticket, spans: &[Span]) {
        let state = &mut *self.state.lock();
        let Some((index, attachment)) = state.find(ticket) else { return };
        attachment.moved = Instant::now();
        state.mirrors[index].dismissed = false;
        state.tally.synced(index, spans.iter().cloned());
        // Bulk bytes can pass the order to remove their segment, and bring it back.
        let late = spans.iter().map(|span| span.0).filter(|&segment| state.tally.is_released(segment));
        late.for_each(|segment| self.peers[index].send(Order::Remove(ticket, vec![segment])));
        self.publish(state, false);
    }

    /// The mirror has given the attachment up.
    pub fn dismissed(&self, ticket: Ticket, why: &str) {
        let mut state = self.state.lock();
        if let Some((index, _)) = state.find(ticket)
            && !std::mem::replace(&mut state.mirrors[index].dismissed, true)
        {
            let (tenant, mirror) = (&self.head.descriptor().name, &self.peers[index].name);
            tracing::info!(%tenant, %mirror, why, "a mirror has stopped counting");
        }
        drop(state);
        self.detached(ticket, REATTACH);
    }

    /// A mirror has seen a newer generation. An idle owner has no other way to learn that soon.
    pub fn superseded(&self, ticket: Ticket, head: Head) {
        self.host.successors.lock().push(head);
        self.detached(ticket, REATTACH);
    }

    /// Nothing said under `ticket` counts any longer.
    pub fn detached(&self, ticket: Ticket, retry_after: Duration) {
        let state = &mut *self.state.lock();
        let Some((index, _)) = state.find(ticket) else { return };
        self.end_attachment(state, index);
        state.mirrors[index].retry_at = Some(Instant::now() + retry_after);
        self.publish(state, true);
    }

    fn end_attachment(&self, state: &mut State, index: usize) {
        if let Some(attachment) = state.mirrors[index].attachment.take() {
            self.peers[index].detach(attachment.ticket);
            state.tally.forget(index);
            state.mirrors[index].reached = state.last_commit;
        }
    }

    /// Brings [`Progress`] up to date. Unless `review` is set or a holder has become whole, only the durable
    /// commit can have changed.
    pub fn publish(&self, state: &mut State, mut review: bool) {
        if !state.open {
            return;
        }
        self.rouse(state);
        for (index, Mirror { attachment, dismissed, .. }) in state.mirrors.iter_mut().enumerate() {
            // A mirror that failed on a commit is not whole again merely by holding the ones before it.
            let proved = !*dismissed || state.tally.is_settled();
            if let Some(attachment) = attachment
                && !attachment.current
                && attachment.compared
                && proved
                && state.tally.is_whole(index)
            {
                (attachment.current, review) = (true, true);
            }
        }
        if !state.is_owner_whole && state.tally.is_whole(state.tally.owner()) {
            (state.is_owner_whole, review) = (true, true);
        }
        if state.spread.is_needed() {
            state.review_zones(Instant::now());
        }
        if std::mem::replace(&mut state.announced, state.tally.durable()) != state.announced {
            state.spread.note_durable();
            (self.on_durable)();
        }
        if review {
            let now = Instant::now();
            // With no mirror, a write is acknowledged before a move's target has it.
            self.folder
                .set_has_other_copies(state.has_current() && !self.head.descriptor().mirrors.is_empty());
            if state.has_current() || self.head.descriptor().mirrors.is_empty() {
                (state.writable_until, state.is_write_waiting) = (now + WRITABLE_GRACE, false);
                state.was_mirrored = true;
            }
            let is_far = |(index, mirror): (usize, &Mirror)| {
                mirror.attachment.is_none()
                    || self.peers[index].is_silent(now)
                    || (mirror.is_new || mirror.is_compared()) && state.lacking_bytes(index) > PIECE_BYTES
            };
            self.has_far_to_go
                .store(!state.was_mirrored && state.mirrors.iter().enumerate().all(is_far), Relaxed);
            let those = |pick: fn(&Mirror) -> bool| {
                let picked = state.mirrors.iter().zip(&self.peers).filter(|(mirror, _)| pick(mirror));
                picked.map(|(_, peer)| peer.name.clone()).collect()
            };
            let new = Progress {
                writable: now < state.writable_until,
                is_owner_whole: state.is_owner_whole,
                whole: those(Mirror::is_current),
                catching_up: those(|mirror| {
                    !mirror.is_current() && mirror.is_compared() && !mirror.dismissed
                }),
            };
            if *self.progress.borrow() != new {
                count(&self.host, &self.head, &new, 1);
                count(&self.host, &self.head, &self.progress.send_replace(new), -1);
                self.note_change();
            }
        }
        self.changed.notify_waiters();
    }
}
