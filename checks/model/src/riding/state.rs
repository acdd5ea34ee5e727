//! What the ledger, the disks and the owners hold. A `Set` has one bit for each commit.

use super::{GENERATIONS, Record};
use crate::Set;

/// What a witness or Raft knows of one generation. A host's claim has the same shape.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct Row {
    /// The places of the newest anchor and the newest word, or 0.
    pub(super) anchor: u8,
    pub(super) word: u8,
    pub(super) cargo: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Generation {
    pub(super) sent: u8,
    pub(super) durable: u8,
    pub(super) published: u8,
    /// Its newest anchor in Raft.
    pub(super) landed: u8,
    /// The newest that a head read gave without committing it.
    pub(super) reported: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct Witness {
    /// That of the newest fence which it has applied.
    pub(super) generation: u8,
    pub(super) row: Row,
    pub(super) is_closed: bool,
    /// The newest anchor that this start has had while the generation was open.
    pub(super) vouched: u8,
    /// The anchors in its files, for `FilesAreHistory`.
    pub(super) files: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Boot {
    #[default]
    Idle,
    /// It goes by this anchor of the newest generation, which a peer or a rejection gave it without cargo.
    Told(u8),
    /// It goes by this anchor, and has since read this cargo.
    Read(u8, Set),
    Verified(u8),
    Refused,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) generations: [Generation; GENERATIONS],
    pub(super) newest: u8,
    pub(super) raft: Row,
    /// The cargo that the newest fence kept.
    pub(super) inherited: Set,
    /// The head at a bar. The owner says that all later writes had no effect.
    pub(super) barred_at: Option<u8>,
    /// The anchors in Raft's log, for `FilesAreHistory`.
    pub(super) logged: Set,
    pub(super) witnesses: [Witness; 3],
    pub(super) disks: [Set; 3],
    pub(super) has_lost_disk: bool,
    pub(super) boot: Boot,
    /// The anchors that carry the deadline.
    pub(super) dated: Set,
    pub(super) is_late: bool,
    /// The dated anchor, or a later one, reached some replica before the deadline.
    pub(super) came_in_time: bool,
}

impl State {
    pub(super) fn head(&self) -> Record {
        (self.newest.into(), self.raft.anchor)
    }

    pub(super) fn before(&self, (g, k): Record) -> Option<Record> {
        match k {
            0 => g.checked_sub(1).map(|g| (g, self.generations[g].landed)),
            _ => Some((g, k - 1)),
        }
    }

    pub(super) fn slot(&self, (g, k): Record) -> u8 {
        self.generations[..g].iter().map(|it| it.landed + 1).sum::<u8>() + k
    }

    pub(super) fn on_disks(&self) -> Set {
        self.disks.iter().fold(0, |all, disk| all | disk)
    }

    pub(super) fn head_cargo(&self) -> Set {
        self.raft.cargo | self.inherited
    }

    /// An owner learns of a publication as early as it could.
    pub(super) fn note_publications(&mut self) {
        self.witnesses.iter_mut().filter(|it| !it.is_closed).for_each(|it| it.vouched = it.row.anchor);
        for g in 0..=self.newest {
            let mut anchors = self.witnesses.map(|it| if it.generation == g { it.vouched } else { 0 });
            anchors.sort();
            let me = &mut self.generations[usize::from(g)];
            me.published = me.published.max(me.landed).max(anchors[1]);
        }
    }
}
