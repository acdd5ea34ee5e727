//! One tenant in a witness's table: how far the log has taken its newest generation, and that generation's newest anchor.
//!
//! A row is always whole: it has the parcel of every slot between its word and its anchor, whether or not the log does.

use std::mem;

use keelbox_chain::{Anchor, FenceKind, Generation, Record, Slot};
use keelbox_machine::planted::{self, Bug};

use super::{Place, Sender};
use crate::{Cargo, LedgerTime, Load};

#[derive(Clone, Debug)]
pub(super) struct Row {
    pub generation: Generation,
    /// The host that the generation's fence names.
    pub owner: Sender,
    /// The generation is barred, or the tenant deleted.
    is_over: bool,
    /// The head's slot, its word, and the size of its cargo, which may be inherited.
    logged: Slot,
    logged_word: Slot,
    logged_bytes: usize,
    /// Never before the head.
    pub newest: Slot,
    /// The anchor in that slot, unless a fence is there.
    pub anchor: Vec<u8>,
    pub cargo: Cargo,
    /// The newest slot that its owner has sent, and a bit for that and each slot before it that was sent too.
    heard: (Slot, u64),
    /// The file of the present lap has that anchor and all its cargo.
    pub is_of_this_lap: bool,
    /// A `latest` by which its owner had sent it, and the same for the last anchor before the generation's fence.
    sent_by: LedgerTime,
    pub inherited_by: LedgerTime,
}

impl Row {
    /// The row of a head that ends in `last`.
    pub fn new(last: &Record, owner: Sender, logged: &Cargo, is_over: bool) -> Self {
        let (anchor, cargo) =
            if last.fence().is_none() { (last.bytes().to_vec(), logged.clone()) } else { Default::default() };
        Self {
            generation: last.generation(),
            owner,
            is_over,
            logged: last.slot(),
            logged_word: cargo.word(last.slot()),
            logged_bytes: logged.size(),
            newest: last.slot(),
            anchor,
            cargo,
            heard: (Slot(0), 0),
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
        (self.generation.number, self.newest, self.word())
    }

    pub fn word(&self) -> Slot {
        self.cargo.word(self.newest)
    }

    /// The most cargo that the log has of this tenant, or could get from here.
    pub fn cargo_bytes(&self) -> usize {
        self.cargo.size().max(self.logged_bytes)
    }

    /// The anchor and its cargo, if the log could take that or its word.
    pub fn unlogged(&self) -> Option<(&[u8], Load<'_>)> {
        let is_ahead = self.newest > self.logged || self.word() > self.logged_word;
        (is_ahead && !self.is_over).then(|| (&self.anchor[..], self.cargo.load()))
    }

    /// Combines it with an anchor of its generation. False, and no change, if it would not be whole.
    pub fn take(&mut self, anchor: &Anchor, load: Load, sent_by: LedgerTime) -> bool {
        // The first anchor ends what the fence has inherited, so it must be durable.
        let lacks_a_word = self.anchor.is_empty() && load.word(anchor.slot()) <= self.newest;
        if (lacks_a_word && !planted::is_on(Bug::FirstAnchorRides))
            || !self.cargo.merge(self.newest, anchor.slot(), load)
        {
            return false;
        }
        if anchor.slot() > self.newest || planted::is_on(Bug::ResendLowersRow) {
            (self.newest, self.is_of_this_lap, self.sent_by) = (anchor.slot(), true, sent_by);
            anchor.bytes().clone_into(&mut self.anchor);
        }
        true
    }

    /// Notes that the owner has sent this slot's anchor. Returns whether it is known to have done so before.
    pub fn is_repeat(&mut self, slot: Slot) -> bool {
        let (newest, bits) = &mut self.heard;
        let distance = |later: Slot, earlier: Slot| later.0.saturating_sub(earlier.0).min(64) as u32;
        (*bits, *newest) = (bits.unbounded_shl(distance(slot, *newest)), slot.max(*newest));
        let bit = 1u64.unbounded_shl(distance(*newest, slot));
        mem::replace(bits, *bits | bit) & bit != 0
    }

    pub fn release(&mut self, word: Slot) {
        self.cargo.release(self.newest, word);
    }

    /// Follows the log to a head that ends in `last`.
    pub fn advance(&mut self, last: &Record, owner: Sender, cargo: &Cargo, is_over: bool) {
        assert!(last.slot() >= self.logged, "a witness's table never goes back");
        if last.generation() == self.generation && last.slot() <= self.newest {
            (self.logged, self.is_over) = (last.slot(), is_over);
            if last.fence().is_none() {
                (self.logged_word, self.logged_bytes) = (cargo.word(last.slot()), cargo.size());
                self.release(self.logged_word);
            }
            return;
        }
        // A reinstatement brings in anchors that no witness need have heard.
        let is_next_fence = last.slot() == self.logged.next()
            && last.fence().is_some_and(|fence| !matches!(fence.kind, FenceKind::Reinstate { .. }));
        let mut next = Self::new(last, owner, cargo, is_over);
        if is_next_fence {
            (next.sent_by, next.inherited_by) = (self.sent_by, self.sent_by);
        } else if last.generation() == self.generation {
            next.inherited_by = self.inherited_by;
            next.release(self.word());
        }
        *self = next;
    }

    /// Something from each part of its memory.
    pub fn sample(&self) -> u64 {
        let anchor = self.anchor.iter().step_by(64).chain(self.anchor.last()).fold(0, |all, byte| all ^ byte);
        let parcel = self.cargo.parcels().iter().next().map_or(0, <[u8]>::len);
        u64::from(anchor ^ self.generation.fence.0[0])
            ^ self.logged.0
            ^ self.owner.0
            ^ u64::from(self.is_over)
            ^ parcel as u64
    }

    pub fn bar(&mut self) {
        self.is_over = true;
    }

    /// What tells two rows apart in a model.
    pub fn essence(&self) -> (Generation, bool, [Slot; 2], Option<Place>) {
        (
            self.generation,
            self.is_over,
            [self.logged, self.logged_word],
            self.unlogged().map(|_| self.place()),
        )
    }
}
