//! What one link has put to its replica as a witness, at that replica's own pace. No I/O.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelbox_chain::Digest;
use tokio::time::Instant;

use crate::{
    LastAnchors,
    pacer::Pacer,
    protocol::{MAX_BATCHES, MAX_REMEMBERED, Op, ToReplica, Write},
};

pub(crate) struct Questions {
    pub pacer: Pacer,
    /// It last answered as a witness.
    pub is_witnessing: bool,
    held: Vec<(u64, ToReplica)>,
    released_at: Instant,
    last_anchors: LastAnchors,
    /// When each unanswered one left.
    sent: BTreeMap<u64, Instant>,
    /// The anchors that the other end remembers, oldest first.
    remembered: VecDeque<Digest>,
}

impl Questions {
    pub fn new(now: Instant) -> Self {
        Self {
            pacer: Pacer::new(now),
            is_witnessing: false,
            held: Vec::new(),
            released_at: now,
            last_anchors: LastAnchors::default(),
            sent: BTreeMap::new(),
            remembered: VecDeque::new(),
        }
    }

    /// Whether to ask it. A replica that is no witness has a log to catch up with, so it gets one question at a time.
    pub fn has_room(&self) -> bool {
        self.held.len() + self.sent.len() < if self.is_witnessing { MAX_BATCHES } else { 1 }
    }

    /// Adds a question. A replica that `leads` will get the same anchors in a batch too.
    pub fn hold(&mut self, id: u64, ops: &[Op], leads: bool) {
        let is_repeated = leads && self.remembered.len() + ops.len() <= MAX_REMEMBERED;
        if is_repeated {
            self.remembered.extend(ops.iter().filter_map(Op::record).map(|anchor| anchor.hash()));
        } else {
            self.remembered.clear();
        }
        let claims = ops.iter().map(|op| self.last_anchors.shorten(op)).collect();
        self.held.push((id, ToReplica::Witness { id, claims, is_repeated }));
    }

    /// When those that are held may leave, if there are any. On an idle link that is at once.
    pub fn held_until(&self) -> Option<Instant> {
        let gap = if self.sent.is_empty() { Duration::ZERO } else { self.pacer.gap() };
        (!self.held.is_empty()).then(|| self.released_at + gap)
    }

    pub fn release(&mut self, now: Instant) -> impl Iterator<Item = ToReplica> {
        if !self.held.is_empty() {
            self.released_at = now;
        }
        self.sent.extend(self.held.iter().map(|(id, _)| (*id, now)));
        self.held.drain(..).map(|(_, message)| message)
    }

    /// `held` is the time that the question spent at the replica.
    pub fn answered(&mut self, id: u64, held: Duration, now: Instant) {
        if let Some(sent) = self.sent.remove(&id) {
            self.pacer.note((now - sent).saturating_sub(held), now);
        }
    }

    /// Names the anchors that the other end remembers, in place of sending them again.
    pub fn abridge(&mut self, ops: &mut [Op]) {
        for op in ops {
            let Op::Write(Write::Append(anchor)) = op else { continue };
            if let Some(skipped) = self.remembered.iter().position(|&hash| hash == anchor.hash()) {
                self.remembered.drain(..=skipped);
                *op = Op::Repeat(skipped);
            }
        }
    }
}
