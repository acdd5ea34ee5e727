//! Bytes that go by the bulk link: staged values, checkpoints, large commits, and what a mirror lacks.
//!
//! Only the mirror that is furthest ahead holds a writer back. Another is skipped if it has no room, and then has a gap like any other,
//! which is filled from the owner's disk.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, future::select_all};
use keelbox_machine::Backoff;
use keelbox_store::{Booking, Chunk, Error, Extent, MismatchKind, Want};
use keelbox_wire::rpc;
use parking_lot::MutexGuard;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{
    Shipper,
    peer::{Room, URGENT_TENANT_BYTES},
    shipment::{Attachment, Shipment, State, attachments},
    turns::{Need, Rank},
};
use crate::{
    protocol::{PIECE_BYTES, Request, Response, Span, Ticket, span},
    refill_time,
};

/// How long a piece has to be stored once those ahead of it on the link are, and how long in all.
const PUT_DEADLINE: Duration = Duration::from_secs(30);
const LONGEST_PUT: Duration = Duration::from_secs(600);
/// A gap this small is filled at once, ahead of refills.
const SMALL_GAP_BYTES: u64 = 128 << 10;
/// A tenant whose piece takes this long to read gives its turn to the next.
const READING_TURN: Duration = Duration::from_millis(100);
/// The pause after a gap could not be read.
const REREAD: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_secs(1));

impl Need {
    fn of(state: &State, index: usize) -> Self {
        match state.has_current() {
            true if state.mirrors[index].is_current() => Self::NextCommit,
            true => Self::Redundancy,
            false if state.is_write_waiting || !state.tally.is_settled() => Self::WaitingWrite,
            false => Self::NextWrite,
        }
    }
}

impl State {
    fn leaders(&self) -> Vec<usize> {
        self.tally.leaders((0..self.mirrors.len()).filter(|&index| self.mirrors[index].is_current()))
    }
}

impl Shipper {
    /// Counts bytes against the mirrors' room until the result is dropped, which should be once they have been sent.
    pub fn book(&self, bytes: u64) -> impl Send + use<> {
        Vec::from_iter(self.0.0.peers.iter().map(|peer| Booking::new(&peer.staged_bytes, bytes)))
    }
}

impl Shipment {
    pub(super) async fn bulk(self: &Arc<Self>, chunks: Vec<Chunk>) {
        if self.peers.is_empty() || chunks.is_empty() {
            return;
        }
        let bytes: usize = chunks.iter().map(|chunk| chunk.bytes.len()).sum();
        let cost = bytes.min(URGENT_TENANT_BYTES) as u32;
        let (mut state, mut reserved) = self.room_on_a_leader(cost).await;
        let state = &mut *state;
        self.rouse(state);
        let mut rooms = Vec::new();
        // The bulk link can outrun the attachment, and a mirror turns away a ticket that it has yet to hear of.
        for (index, attachment) in attachments(&mut state.mirrors).filter(|(_, it)| it.compared) {
            let room = reserved.take_if(|(first, _)| *first == index).map(|(_, room)| room);
            let room = room.or_else(|| self.peers[index].urgent_room_now(cost));
            rooms.extend(room.map(|room| (attachment.ticket, room)));
        }
        for (ticket, room) in rooms {
            self.host.metrics.shipped_bytes.inc_by(bytes as u64);
            self.send(state, ticket, chunks.clone(), false, room);
        }
        chunks
            .iter()
            .for_each(|chunk| state.tally.stage(Extent { segment: chunk.segment, len: chunk.end() }));
    }

    /// Room on a whole mirror that has missed least of what is staged, if any is whole. None has passed it while the
    /// state is locked.
    async fn room_on_a_leader(&self, bytes: u32) -> (MutexGuard<'_, State>, Option<(usize, Room)>) {
        loop {
            let leaders = self.state.lock().leaders();
            if leaders.is_empty() {
                return (self.state.lock(), None);
            }
            let room = |&index: &usize| {
                self.peers[index].urgent_room(bytes).map(move |room| Some((index, room?))).boxed()
            };
            let room = tokio::select! {
                biased;
                (room, ..) = select_all(leaders.iter().map(room)) => room,
                () = self.until(|state| state.leaders() != leaders) => continue,
            };
            let state = self.state.lock();
            if room.as_ref().is_none_or(|(index, _)| state.leaders().contains(index)) {
                return (state, room);
            }
        }
    }

    pub(super) async fn settle(self: &Arc<Self>) {
        let staged = {
            let state = &mut *self.state.lock();
            self.fill_gaps(state);
            state.tally.staged()
        };
        let settled = self.until(|state| {
            let mut whole = (0..self.peers.len()).filter(|&index| state.mirrors[index].is_current());
            !state.has_current() || whole.any(|index| state.tally.has(index, &staged))
        });
        // Only speed rests on this wait, and bytes that no host can read never arrive.
        let _ = timeout(PUT_DEADLINE, settled).await;
    }

    /// Starts catching up each mirror that lacks bytes which are not on their way.
    pub(super) fn fill_gaps(self: &Arc<Self>, state: &mut State) {
        for (index, attachment) in attachments(&mut state.mirrors) {
            if attachment.compared && !attachment.catching_up && state.tally.gap(index).is_some() {
                attachment.catching_up = true;
                self.host.spawn(self.clone().catch_up(index, attachment.ticket));
            }
        }
    }

    /// The next gap under `ticket`. With none, catching up ends.
    fn next_gap(&self, ticket: Ticket) -> Option<(Span, Need)> {
        let state = &mut *self.state.lock();
        let (index, _) = state.find(ticket)?;
        let gap = state.tally.gap(index);
        state.find(ticket)?.1.catching_up = gap.is_some();
        Some((gap?, Need::of(state, index)))
    }

    /// Waits for `room`, unless the attachment ends or the need changes first.
    async fn in_line(
        &self,
        index: usize,
        ticket: Ticket,
        need: Need,
        room: impl Future<Output = Option<Room>>,
    ) -> Option<Room> {
        self.state.lock().find(ticket)?.1.awaits_turn = true;
        let has_changed = |state: &State| {
            state.mirrors[index].attachment.as_ref().is_none_or(|it| it.ticket != ticket)
                || Need::of(state, index) != need
        };
        let room = tokio::select! {
            biased;
            room = room => room,
            () = self.until(has_changed) => None,
        };
        self.state.lock().find(ticket)?.1.awaits_turn = false;
        room
    }

    async fn catch_up(self: Arc<Self>, index: usize, ticket: Ticket) {
        let (peer, mut reread, mut damaged) = (&self.peers[index], REREAD, BTreeSet::new());
        let done_by = Instant::now() + refill_time(self.state.lock().lacking_bytes(index));
        let mut turn = None;
        while let Some(((segment, gap), need)) = self.next_gap(ticket) {
            let bytes = (gap.end - gap.start).min(PIECE_BYTES);
            let is_refill = need == Need::Redundancy && bytes > SMALL_GAP_BYTES;
            let room = if need == Need::NextCommit || bytes <= SMALL_GAP_BYTES && turn.is_none() {
                turn = None;
                peer.urgent_room(bytes as u32).left_future()
            } else {
                peer.room_in_turn(&mut turn, Rank { need, done_by }, bytes as u32).right_future()
            };
            let Some(room) = self.in_line(index, ticket, need, room).await else { continue };
            let at_disk = if is_refill { Some(self.host.turn_to_give(bytes).await) } else { None };
            let folder = self.folder.clone();
            let mut read = pin!(self.host.machine.blocking(move || {
                let _turn = at_disk;
                folder.read(segment, gap.start, bytes as usize)
            }));
            let in_time = timeout(READING_TURN, &mut read).await;
            turn.take_if(|_| !matches!(in_time, Ok(Ok(_))));
            match if let Ok(outcome) = in_time { outcome } else { read.await } {
                Ok(chunk) => {
                    self.host.metrics.caught_up_bytes.inc_by(chunk.bytes.len() as u64);
                    self.send(&mut self.state.lock(), ticket, vec![chunk], is_refill, room);
                    reread.reset();
                }
                Err(error) => {
                    drop(room);
                    // Bytes that are absent may be about to be written. Waiting does not mend wrong ones.
                    let is_damage = matches!(&error, Error::Mismatch(it) if it.kind == MismatchKind::Damaged);
                    let is_news = is_damage && damaged.insert(segment);
                    if !is_news {
                        sleep(reread.pause()).await;
                    }
                    if (is_news || reread.is_at_longest()) && !self.state.lock().tally.is_released(segment) {
                        let tenant = &self.head.descriptor().name;
                        let want = Want { segment, offset: gap.start, end: gap.start + bytes };
                        let repaired = self.healer.repair(&self.head, &self.folder, &[want]).await;
                        tracing::debug!(%tenant, %error, ?repaired, "cannot read what a mirror lacks");
                        let state = &mut *self.state.lock();
                        if repaired.is_err() && state.find(ticket).is_some() {
                            state.unreadable = state.tally.put_off(index, segment).unwrap_or_default();
                            if !state.unreadable.is_empty() {
                                self.found_unreadable.notify_one();
                            }
                        }
                    }
                }
            }
        }
    }

    /// Sends chunks by the bulk link, and keeps `room` until they are synced.
    pub(super) fn send(
        self: &Arc<Self>,
        state: &mut State,
        ticket: Ticket,
        chunks: Vec<Chunk>,
        is_refill: bool,
        room: Room,
    ) {
        let Some((index, attachment)) = state.find(ticket) else { return };
        let sent = Instant::now();
        attachment.under_way.push(sent);
        let spans: Vec<_> = chunks.iter().map(span).collect();
        let call = attachment.bulk.call(Request::Put { ticket, chunks, is_refill }, LONGEST_PUT);
        spans.iter().cloned().for_each(|(segment, range)| state.tally.sent(index, segment, range));
        let shipment = self.clone();
        self.host.spawn(async move {
            let (peer, mut call, mut moved) = (&shipment.peers[index], pin!(call), sent);
            let response = loop {
                match (timeout_at(moved + PUT_DEADLINE, &mut call).await, peer.last_stored(sent)) {
                    (Ok(response), _) => break response,
                    (Err(_), Some(stored)) if stored > moved => moved = stored,
                    (Err(_), _) => break Err(rpc::Error::TimedOut),
                }
            };
            if let Some((_, Attachment { under_way, .. })) = shipment.state.lock().find(ticket) {
                under_way.remove(under_way.partition_point(|earlier| *earlier < sent));
            }
            match response {
                Ok(Response::Stored(disk)) => {
                    peer.note_stored(sent, disk);
                    shipment.synced(ticket, &spans);
                }
                Ok(_) => shipment.dismissed(ticket, "it could not store a chunk"),
                Err(error) => shipment.dismissed(ticket, &error.to_string()),
            }
            drop(room);
        });
    }
}
