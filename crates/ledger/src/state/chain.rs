//! One tenant's chain, as far as it is kept in memory.

use keelbox_chain::{Digest, Head, Record, Rejection, Slot};
use serde::{Deserialize, Serialize};

use crate::{
    Verdict,
    protocol::{Answer, Tier},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    /// Never expires, so a slot cannot be won twice.
    pub head: Head,
    /// The head's generation may publish no more anchors.
    pub barred: bool,
    /// For each tier, its records in the open volume, in the order of their slots.
    pub open: [Vec<Record>; 2],
}

/// What a command says of the anchors in it.
#[derive(Clone, Copy)]
pub struct Terms {
    pub full: bool,
    pub skips_slots: bool,
}

impl Chain {
    pub fn new(head: Head) -> Self {
        Self { head, barred: false, open: Default::default() }
    }

    pub fn open(&self, tier: Tier) -> &[Record] {
        &self.open[tier as usize]
    }

    /// Whether `record` can be appended now, and if not, the answer to it.
    pub fn admits(&self, record: &Record, Terms { full, skips_slots }: Terms) -> Result<(), Answer> {
        let is_anchor = record.fence().is_none();
        let rejected = |why| Answer::Verdict(Verdict::Rejected { head: Some(self.head.clone()), why });
        match self.head.admits(record) {
            Err(why) if record.slot() <= self.head.slot() => Err(match self.holds(record) {
                Some(true) => Answer::Verdict(Verdict::Published),
                Some(false) => rejected(why),
                None => Answer::Behind(self.head.clone()),
            }),
            Ok(()) | Err(Rejection::SlotAhead)
                if is_anchor && (self.barred || full) && record.generation() == self.head.generation() =>
            {
                Err(if self.barred { rejected(Rejection::Barred) } else { Answer::Verdict(Verdict::Full) })
            }
            Err(Rejection::SlotAhead) if is_anchor && skips_slots => {
                let is_current = record.generation() == self.head.generation();
                if is_current { Ok(()) } else { Err(rejected(Rejection::SlotAhead)) }
            }
            Err(why) => Err(rejected(why)),
            Ok(()) => Ok(()),
        }
    }

    /// Whether `anchor` holds its slot already, or never can.
    pub fn has_settled(&self, anchor: &Record) -> bool {
        let place = |record: &Record| (record.generation().number, record.slot());
        let is_passed = place(anchor) <= place(&self.head.last);
        is_passed || (self.barred && anchor.generation() == self.head.generation())
    }

    /// Whether `record` is what holds its slot, which is taken, if memory can tell.
    pub fn holds(&self, record: &Record) -> Option<bool> {
        if let Some(holder) = self.hash_at(record.slot()) {
            return Some(holder == record.hash());
        }
        let mut fences = self.open(Tier::Fences).iter().chain([&self.head.fence]);
        fences.rfind(|fence| fence.slot() <= record.slot()).map(|fence| record.stands_under(fence))
    }

    fn hash_at(&self, slot: Slot) -> Option<Digest> {
        let named_by = |record: &Record| match record.slot() {
            own if own == slot => Some(record.hash()),
            own if own == slot.next() => Some(record.previous()),
            _ => None,
        };
        let in_open =
            |open: &Vec<Record>| named_by(open.get(open.partition_point(|held| held.slot() < slot))?);
        named_by(&self.head.last)
            .or_else(|| named_by(&self.head.fence))
            .or_else(|| self.open.iter().find_map(in_open))
    }
}
