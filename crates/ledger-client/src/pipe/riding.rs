//! A pipe's anchors that leave before they are durable, and the words that follow them.
//!
//! Only the witnesses get a rider. If they do not publish it, it goes bare to the leader once it is durable. Until then it
//! is put to them again, and the leader is asked whether its generation has ended.

use std::mem;

use bytes::Bytes;
use keelbox_chain::{Generation, Record, Slot, TenantId};
use tokio::time::Instant;

use super::{Pipe, Route};
use crate::{
    Bare, LedgerTime,
    open_calls::{CallId, Kind},
};

/// An anchor whose version is not durable yet.
pub struct Rider {
    pub anchor: Record,
    /// The ciphertext of the commits since the anchor before.
    pub parcel: Bytes,
    /// The slot of the generation's newest durable anchor. Every later one has ridden.
    pub word: Slot,
    /// As for [`Pipe::append_by`].
    pub deadline: Option<LedgerTime>,
}

impl<Tag> Pipe<Tag> {
    /// Whether a parcel of so many bytes is within the limits on cargo, and the group's witnesses are likely to take it.
    /// If so, it counts against the links' budget until the next flush.
    pub fn may_ride(&mut self, group: usize, tenant: TenantId, bytes: usize) -> Result<(), Bare> {
        Bare::CargoLimit.unless(self.holds.has_room(tenant, bytes))?;
        let links = self.routes[group].links.as_mut().ok_or(Bare::FewWitnesses)?;
        links.witnesses.take_cargo(bytes, self.holds.bytes_of(tenant), Instant::now())
    }

    /// Appends an anchor with its cargo, from the next [`flush`](Self::flush) on. It may be published before it is durable.
    /// One that the witnesses decline has no outcome until it is [durable](Self::durable) or its generation has ended.
    pub fn ride(&mut self, group: usize, Rider { anchor, parcel, word, deadline }: Rider, tag: Tag) {
        assert!(word < anchor.slot(), "a durable anchor goes bare");
        self.holds.add(group, &anchor, &parcel, word);
        self.open_anchor(group, anchor, deadline, true, tag);
    }

    /// Gives the word that the anchor in `slot` is durable, as are all before it. It needs no flush.
    pub fn durable(&mut self, tenant: TenantId, generation: Generation, slot: Slot) {
        if let Some(group) = self.holds.release(tenant, generation, slot) {
            self.routes[group].unsaid.push(tenant);
        }
        let (all, mut freed) = (CallId { tenant, kind: Kind::Anchor, number: u64::MAX }, None);
        for open in self.open.up_to(all).filter(|it| it.rides && it.generation == generation) {
            open.rides = open.op.record().is_some_and(|anchor| anchor.slot() > slot);
            if !open.rides && open.awaits_word {
                let (call, route) = (CallId { number: open.number, ..all }, &mut self.routes[open.group]);
                route.unasked.extend(route.links.is_some().then_some(call));
                freed = Some(call);
            }
        }
        if let Some(last) = freed {
            self.turn_to_leader(last);
            self.waker.wake_by_ref();
        }
    }

    /// The generation's last word is still given, so that its successor inherits no more than it must.
    pub(super) fn abandon_cargo(&mut self, tenant: TenantId, generation: Generation) {
        if let Some(group) = self.holds.abandon(tenant, generation) {
            self.routes[group].unsaid.push(tenant);
        }
    }
}

impl Route {
    pub(super) fn review_riding(&mut self) {
        self.unasked.append(&mut self.handed_back);
        self.are_words_overdue = !self.words_due.is_empty();
        let unsaid = mem::take(&mut self.unsaid);
        self.words_due.extend(unsaid.into_iter().filter(|_| self.links.is_some()));
    }
}
