//! How a group finds out that it has gone back. No I/O.
//!
//! A host gives the last entry that it has heard of, which was committed. A group that lacks it has gone back, and records a
//! forcing. Forcings cut a group's past into **epochs**, and a landmark names its own. A forcing ends the epoch that it is made
//! in, and any lost one that a host has named. An ended epoch forces nothing more, whichever old disk of a host speaks of it.

mod muster;
mod roll_call;

use std::collections::BTreeSet;

use keelbox_ledger_client::{ForceId, Landmark};
pub use muster::HOSTS_WAIT;
pub(crate) use muster::Muster;
pub use roll_call::RollCall;

use crate::Timeline;

/// Each is named after the forcing that began it. The first has the default.
#[derive(Clone, Debug, Default)]
pub struct Epochs {
    pub newest: ForceId,
    pub ended: BTreeSet<ForceId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sentence {
    /// The host has heard nothing that the group lacks, or only what it has been forced for.
    Pass,
    /// This replica may only be behind.
    Confirm,
    /// With the epochs that the forcing must end.
    Force(BTreeSet<ForceId>),
}

impl Epochs {
    /// `recorded` are the log's forcings, oldest first. `lost` are the epochs that those were made to end.
    pub fn new(recorded: impl IntoIterator<Item = ForceId>, lost: BTreeSet<ForceId>) -> Self {
        let mut epochs = Self { newest: ForceId::default(), ended: lost };
        for force in recorded {
            epochs.ended.insert(std::mem::replace(&mut epochs.newest, force));
        }
        epochs
    }

    pub fn has_ended(&self, epoch: &ForceId) -> bool {
        self.ended.contains(epoch)
    }

    /// `applied` are this replica's entries. It `is_confirmed` if, since the landmarks came, a majority has confirmed its lead
    /// and it has applied all that was committed by then, with an entry of its own term.
    pub fn judge(&self, applied: &Timeline, landmarks: &[Landmark], is_confirmed: bool) -> Sentence {
        let lost = landmarks.iter().filter(|it| applied.lacks(it.entry) && !self.has_ended(&it.since));
        match BTreeSet::from_iter(lost.map(|it| it.since)) {
            epochs if epochs.is_empty() => Sentence::Pass,
            epochs if is_confirmed => Sentence::Force(epochs),
            _ => Sentence::Confirm,
        }
    }
}
