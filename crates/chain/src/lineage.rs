//! Which records a head descends from, proved from fences alone.
//!
//! One enclave makes all of a generation's anchors, and never two for a slot. So a record leads to a head if its
//! generation does, and did not end before the record's slot. Numbers prove nothing, since two branches of a chain use
//! the same ones: a generation is told by its fence's hash.

use serde::{Deserialize, Serialize};

use crate::{FenceKind, Generation, Head, Record, Slot, Version};

/// How many generations a holder keeps, and a reinstatement carries. They fill a third of the largest record.
const KEPT_SPANS: usize = 128;

/// The records of one generation that lead to some head: its fence, and its anchors up to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    pub generation: Generation,
    /// The fence's slot.
    pub first: Slot,
    pub last: Slot,
    /// The fence is a restore or a [departure](crate::Departure), so its version is not that of the record before it.
    pub is_restore: bool,
}

impl Span {
    pub(crate) fn of(fence: &Record, last: Slot) -> Self {
        let is_restore = fence.fence().is_some_and(|it| matches!(it.kind, FenceKind::Restore { .. }))
            || fence.departure().is_some();
        Self { generation: fence.generation(), first: fence.slot(), last, is_restore }
    }
}

/// A head, and the generations that are known to lead to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    head: Head,
    /// Oldest first, with none left out in between. So their numbers rise.
    earlier: Vec<Span>,
}

impl Lineage {
    /// What a head proves by itself.
    pub fn of(head: &Head) -> Self {
        Self { head: head.clone(), earlier: head.fence.ancestors().to_vec() }
    }

    /// What the ledger's history proves. `fences` are those that it retains of `head`'s chain, in the order of their slots.
    pub fn read<'a>(fences: impl IntoIterator<Item = &'a Record>, head: &'a Head) -> Self {
        let before = fences.into_iter().filter(|it| it.fence().is_some() && it.slot() < head.fence.slot());
        let (mut earlier, mut parent) = (Vec::new(), None::<&Record>);
        for fence in before.chain([&head.fence]) {
            earlier.extend(parent.map(|parent| Span::of(parent, Slot(fence.slot().0.saturating_sub(1)))));
            let shared = match fence.ancestors().first() {
                Some(oldest) => position(&earlier, oldest.generation),
                // An earlier release's fence names no ancestors, so only its place in the ledger gives its parent.
                None => parent
                    .filter(|parent| {
                        parent.generation().number.checked_add(1) == Some(fence.generation().number)
                    })
                    .map(|_| earlier.len()),
            };
            earlier.truncate(shared.unwrap_or(0));
            earlier.extend(fence.ancestors());
            parent = Some(fence);
        }
        Self { head: head.clone(), earlier }
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The same without the anchors of the head's own generation.
    pub fn at_fence(&self) -> Self {
        Self { head: self.head.at_fence(), earlier: self.earlier.clone() }
    }

    /// Oldest first, ending with the head's own.
    pub fn spans(&self) -> impl DoubleEndedIterator<Item = Span> {
        self.earlier.iter().copied().chain([self.head.span()])
    }

    pub(crate) fn newest_spans(&self) -> Vec<Span> {
        self.spans().skip((self.earlier.len() + 1).saturating_sub(KEPT_SPANS)).collect()
    }

    /// Whether `record` is the head's last or leads to it. `None` if its generation is older than all that are known.
    pub fn has(&self, record: &Record) -> Option<bool> {
        if record.tenant() != self.head.tenant() {
            return Some(false);
        }
        self.reaches(record.generation(), record.slot())
    }

    fn reaches(&self, generation: Generation, slot: Slot) -> Option<bool> {
        let span = self.spans().rfind(|span| span.generation.number <= generation.number)?;
        Some(span.generation == generation && slot <= span.last)
    }

    /// Whether it is proved that `other` leads to this head, or has nothing beyond the fork but fences that kept the version.
    pub fn has_writes_of(&self, other: &Self) -> bool {
        let is_shared = |span: &Span| self.reaches(span.generation, span.last) == Some(true);
        let deciding =
            other.spans().rfind(|span| is_shared(span) || span.last > span.first || span.is_restore);
        self.head.tenant() == other.head.tenant()
            && (deciding.is_some_and(|span| is_shared(&span))
                || self.has_kept(&other.head, other.head.version()))
    }

    /// Whether a reinstatement since `other` has kept `version`, perhaps with no anchor that it knew of. It has if it or the head's fence
    /// begins there, or later in the same segment, whose commits follow one another. A presumed head stands for unknown commits.
    pub fn has_kept(&self, other: &Head, version: Version) -> bool {
        let reaches = |start: Version| {
            version == start || version.segment == start.segment && version.number < start.number
        };
        self.head.era() > other.era()
            && !other.is_presumed()
            && version != Version::EMPTY
            && (reaches(self.head.fence.version()) || self.head.fence.salvaged().is_some_and(reaches))
    }

    /// Whether going on from this head gives up nothing of `other`: no write, secret, grant, quota or deletion, and no choice that an
    /// operator made in a later era. A branch that only booted has nothing of its own.
    pub fn covers(&self, other: &Self) -> bool {
        let terms = |head: &Head| {
            let it = head.descriptor();
            (head.is_deleted(), it.sealed_secret.clone(), it.quota_bytes, it.grants.clone())
        };
        let is_alike = self.head.era() >= other.head.era() && terms(&self.head) == terms(&other.head);
        self.has(&other.head.last) == Some(true) || (is_alike && self.has_writes_of(other))
    }

    /// The number of the newest generation that is known to lead to both heads.
    pub(crate) fn last_shared(&self, other: &Self) -> Option<u64> {
        let shared = other.spans().rfind(|span| self.reaches(span.generation, span.first) == Some(true));
        shared.map(|span| span.generation.number)
    }

    /// Moves on to `head` if that is a later one of the same generation. Returns whether it is.
    pub fn advance(&mut self, head: &Head) -> bool {
        let is_later = head.generation() == self.head.generation() && head.slot() > self.head.slot();
        if is_later {
            self.head.last = head.last.clone();
        }
        is_later
    }

    /// Adds the older generations that `other` knows, which may be on another branch.
    pub fn learn_from(&mut self, other: &Self) {
        let oldest = self.earlier.first().map_or(self.head.generation(), |span| span.generation);
        let theirs: Vec<_> = other.spans().collect();
        // An earlier release's fence names no ancestors, but it does name the record before it.
        let is_parent = self.earlier.is_empty() && self.head.fence.previous() == other.head.last.hash();
        let shared = if is_parent { theirs.len() } else { position(&theirs, oldest).unwrap_or(0) };
        self.earlier.splice(..0, theirs[..shared].iter().copied());
    }

    /// Forgets the generations that no reinstatement could carry.
    pub fn trim(&mut self) {
        self.earlier.drain(..(self.earlier.len() + 1).saturating_sub(KEPT_SPANS));
    }
}

fn position(spans: &[Span], generation: Generation) -> Option<usize> {
    spans.iter().rposition(|span| span.generation == generation)
}
