//! One tenant in a witness's table: how far the log has taken its newest generation, and that generation's newest anchor.

use keelbox_chain::{Anchor, FenceKind, Generation, Record, Slot};

use super::Place;
use crate::LedgerTime;

#[derive(Clone, Debug)]
pub(super) struct Row {
    pub generation: Generation,
    /// The generation is barred, or the tenant deleted.
    is_over: bool,
    /// The head's slot.
    logged: Slot,
    /// Never before that.
    pub newest: Slot,
    /// The anchor in that slot, unless a fence is there.
    pub anchor: Vec<u8>,
    /// That anchor was taken during the lap that the files are in.
    pub is_of_this_lap: bool,
    /// A `latest` by which its owner had sent it, and the same for the last anchor before the generation's fence.
    sent_by: LedgerTime,
    pub inherited_by: LedgerTime,
}

impl Row {
    /// The row of a head that ends in `last`.
    pub fn new(last: &Record, is_over: bool) -> Self {
        Self {
            generation: last.generation(),
            is_over,
            logged: last.slot(),
            newest: last.slot(),
            anchor: if last.fence().is_none() { last.bytes().to_vec() } else { Vec::new() },
            is_of_this_lap: false,
            sent_by: LedgerTime::MAX,
            inherited_by: LedgerTime::MAX,
        }
    }

    /// Whether `generation` is the newest, and may append.
    pub fn lives_in(&self, generation: Generation) -> bool {
        self.generation == generation && !self.is_over
    }

    pub fn place(&self) -> Place {
        (self.generation.number, self.newest)
    }

    /// The anchor that the log could take.
    pub fn unlogged(&self) -> Option<&[u8]> {
        (self.newest > self.logged && !self.is_over).then_some(&self.anchor)
    }

    /// Makes an anchor of its generation the newest.
    pub fn take(&mut self, anchor: &Anchor, sent_by: LedgerTime) {
        (self.newest, self.is_of_this_lap, self.sent_by) = (anchor.slot(), true, sent_by);
        anchor.bytes().clone_into(&mut self.anchor);
    }

    /// Follows the log to a head that ends in `last`.
    pub fn advance(&mut self, last: &Record, is_over: bool) {
        assert!(last.slot() >= self.logged, "a witness's table never goes back");
        if last.generation() == self.generation && last.slot() <= self.newest {
            (self.logged, self.is_over) = (last.slot(), is_over);
            return;
        }
        // A reinstatement brings in anchors that no witness need have heard.
        let is_next_fence = last.slot() == self.logged.next()
            && last.fence().is_some_and(|fence| !matches!(fence.kind, FenceKind::Reinstate { .. }));
        let mut next = Self::new(last, is_over);
        if is_next_fence {
            (next.sent_by, next.inherited_by) = (self.sent_by, self.sent_by);
        } else if last.generation() == self.generation {
            next.inherited_by = self.inherited_by;
        }
        *self = next;
    }

    pub fn bar(&mut self) {
        self.is_over = true;
    }

    /// What tells two rows apart in a model.
    pub fn essence(&self) -> (Generation, bool, Slot, Option<Slot>) {
        (self.generation, self.is_over, self.logged, self.unlogged().map(|_| self.newest))
    }
}
