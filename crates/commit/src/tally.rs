//! Which bytes each holder has, and so which commits are durable.
//!
//! A holder is *whole* for a commit when it has synced every byte that the commit and all earlier ones need, other
//! than released segments and those that the commit is the first to drop. A commit is durable once a [`Quorum`] of
//! holders is whole for it. Only what a holder said since it was last [forgotten](Tally::forget) counts, and it counts
//! by ranges of bytes, so a hole is never hidden by what lies past it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use keelbox_chain::{Extent, SegmentId};
use keelbox_machine::planted::{self, Bug};

use crate::ranges::Ranges;

/// Proof that a commit is durable. Only a [`Tally`] makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Durable(u64);

impl Durable {
    /// The number of the commit.
    pub fn number(self) -> u64 {
        self.0
    }

    #[cfg(test)]
    pub(crate) fn assumed(number: u64) -> Self {
        Self(number)
    }
}

/// The holders that must be whole for a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Quorum {
    /// The tenant has no mirror.
    Owner,
    /// It has one. A former holder may stand in for that, but not for the owner, as it is dropped once the mirror is whole.
    OwnerAndAnother,
    /// It has more, so one slow disk delays nobody.
    AnyTwo,
}

impl Quorum {
    pub fn with_mirrors(mirrors: usize) -> Self {
        match mirrors {
            0 => Self::Owner,
            1 => Self::OwnerAndAnother,
            _ => Self::AnyTwo,
        }
    }

    fn is_met(self, owner: bool, others: usize) -> bool {
        match self {
            Self::Owner => owner,
            Self::OwnerAndAnother => owner && others >= 1,
            Self::AnyTwo => usize::from(owner) + others >= 2,
        }
    }
}

/// A length for each segment.
type Prefixes = BTreeMap<SegmentId, u64>;

fn extents(prefixes: &Prefixes) -> Vec<Extent> {
    prefixes.iter().map(|(&segment, &len)| Extent { segment, len }).collect()
}

fn grow(prefixes: &mut Prefixes, Extent { segment, len }: Extent) {
    let longest = prefixes.entry(segment).or_default();
    *longest = len.max(*longest);
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    /// Synced, or on its way.
    sent: Ranges,
    synced: Ranges,
    /// What durable commits need and this holder has not synced.
    behind: Prefixes,
    /// It makes no commit up to this one durable.
    excluded_through: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Commit {
    number: u64,
    /// What it needs and the commit before it may not have.
    needs: Vec<Extent>,
    /// What the commit before it needed and it does not.
    dropped: Vec<SegmentId>,
}

/// One generation's account of its holders, which it numbers from 0. The last is the [owner](Self::owner).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tally {
    durable: u64,
    /// What the commits up to `durable` need.
    settled: Prefixes,
    /// Later commits, oldest first.
    pending: VecDeque<Commit>,
    /// Bytes written ahead of the commit that will need them, until that is durable. Every mirror is owed all of them:
    /// were a part forgotten once some mirror had it, no single mirror might ever have the whole.
    staged: Prefixes,
    released: BTreeSet<SegmentId>,
    /// Segments with bytes that no host can read. They are sent last.
    unreadable: BTreeSet<SegmentId>,
    holders: Vec<Holder>,
    quorum: Quorum,
    /// See [`Self::span`].
    zones: Vec<usize>,
}

impl Tally {
    /// Starts at the anchored version `number`, with nothing known of the owner or the `others`.
    pub fn new(number: u64, needs: &[Extent], others: usize, quorum: Quorum) -> Self {
        let mut settled = Prefixes::new();
        needs.iter().filter(|extent| extent.len > 0).for_each(|&extent| grow(&mut settled, extent));
        let holders = vec![Holder { behind: settled.clone(), ..Holder::default() }; others + 1];
        let (pending, staged, released, unreadable) = Default::default();
        Self {
            durable: number,
            settled,
            pending,
            staged,
            released,
            unreadable,
            holders,
            quorum,
            zones: Vec::new(),
        }
    }

    pub fn owner(&self) -> usize {
        self.holders.len() - 1
    }

    /// The newest commit that a quorum has been whole for.
    pub fn durable(&self) -> Durable {
        Durable(self.durable)
    }

    /// Whether every commit is durable.
    pub fn is_settled(&self) -> bool {
        self.pending.is_empty()
    }

    /// Whether `holder` has all that the durable commits need.
    pub fn is_whole(&self, holder: usize) -> bool {
        self.holders[holder].behind.is_empty()
    }

    /// Whether so many `others` would be a quorum, with the owner if that is whole.
    pub fn is_quorum(&self, others: usize) -> bool {
        self.quorum.is_met(self.is_whole(self.owner()), others)
    }

    /// What the durable commits need and `holder` has not synced.
    pub fn lacks(&self, holder: usize) -> Vec<Extent> {
        extents(&self.holders[holder].behind)
    }

    /// Where the first byte of `extent` lies that `holder` has not synced, if it can still be needed.
    pub fn lacks_from(&self, holder: usize, Extent { segment, len }: Extent) -> Option<u64> {
        self.holders[holder]
            .synced
            .gap(segment, len)
            .filter(|_| !self.is_released(segment))
            .map(|gap| gap.start)
    }

    /// What the durable commits need.
    pub fn needs(&self) -> Vec<Extent> {
        extents(&self.settled)
    }

    pub fn is_released(&self, segment: SegmentId) -> bool {
        self.released.contains(&segment)
    }

    /// A commit was sealed.
    pub fn commit(&mut self, number: u64, needs: &[Extent], dropped: &[SegmentId]) {
        self.pending.push_back(Commit { number, needs: needs.to_vec(), dropped: dropped.to_vec() });
        self.advance();
    }

    /// Counts `holder` for no commit up to `number`, in place of any earlier such call.
    pub fn exclude_through(&mut self, holder: usize, number: u64) {
        self.holders[holder].excluded_through = number;
        self.advance();
    }

    /// Takes each holder's zone, after which a quorum must also be in more than one. An empty list ends that.
    pub fn span(&mut self, zones: &[usize]) {
        zones.clone_into(&mut self.zones);
        self.advance();
    }

    /// A later commit will probably need this prefix.
    pub fn stage(&mut self, extent: Extent) {
        if !self.is_released(extent.segment) {
            grow(&mut self.staged, extent);
        }
    }

    /// The staged prefixes that no durable commit needs yet. What a holder lacks of them is a [gap](Self::gap).
    pub fn staged(&self) -> Vec<Extent> {
        extents(&self.staged)
    }

    /// Those of the `holders` that have been sent most of what is staged. A commit needs one holder to have it all, so a
    /// writer that went on whenever any had room would leave each a gap that grows with the upload.
    pub fn leaders(&self, holders: impl Iterator<Item = usize>) -> Vec<usize> {
        let unsent = |holder: usize| -> u64 {
            self.staged.iter().map(|(&segment, &len)| self.holders[holder].sent.missing(segment, len)).sum()
        };
        let all = Vec::from_iter(holders.map(|holder| (unsent(holder), holder)));
        let least = all.iter().map(|(unsent, _)| *unsent).min();
        all.into_iter().filter(|(unsent, _)| Some(*unsent) == least).map(|(_, holder)| holder).collect()
    }

    /// Whether `holder` has synced all of `extents` that can still be needed.
    pub fn has(&self, holder: usize, extents: &[Extent]) -> bool {
        let synced = &self.holders[holder].synced;
        extents
            .iter()
            .all(|extent| synced.covers(extent.segment, extent.len) || self.is_released(extent.segment))
    }

    /// These bytes are on their way to `holder`, so they are no longer a [gap](Self::gap).
    pub fn sent(&mut self, holder: usize, segment: SegmentId, range: Range<u64>) {
        if !self.is_released(segment) {
            self.holders[holder].sent.add(segment, range);
        }
    }

    /// `holder` has synced these bytes.
    pub fn synced(&mut self, holder: usize, spans: impl IntoIterator<Item = (SegmentId, Range<u64>)>) {
        let Holder { sent, synced, behind, .. } = &mut self.holders[holder];
        for (segment, range) in spans.into_iter().filter(|(segment, _)| !self.released.contains(segment)) {
            sent.add(segment, range.clone());
            synced.add(segment, range);
            if behind.get(&segment).is_some_and(|&len| synced.covers(segment, len)) {
                behind.remove(&segment);
            }
        }
        self.advance();
    }

    /// The link to `holder` broke, or it took its word back: it counts again only once it has been compared.
    pub fn forget(&mut self, holder: usize) {
        self.holders[holder] = Holder { behind: self.settled.clone(), ..Holder::default() };
    }

    /// No published or later version needs `segment`.
    pub fn release(&mut self, segment: SegmentId) {
        self.released.insert(segment);
        self.unreadable.remove(&segment);
        self.settled.remove(&segment);
        self.staged.remove(&segment);
        for Holder { sent, synced, behind, .. } in &mut self.holders {
            sent.remove(segment);
            synced.remove(segment);
            behind.remove(&segment);
        }
        self.advance();
    }

    /// Puts `segment` behind all others. Once nothing else is left to send to `holder`, returns all such segments.
    pub fn put_off(&mut self, holder: usize, segment: SegmentId) -> Option<Vec<SegmentId>> {
        self.unreadable.insert(segment);
        let (next, _) = self.gap(holder)?;
        self.unreadable.contains(&next).then(|| self.unreadable.iter().copied().collect())
    }

    /// The first bytes that `holder` needs and has not been sent.
    pub fn gap(&self, holder: usize) -> Option<(SegmentId, Range<u64>)> {
        let Holder { sent, behind, .. } = &self.holders[holder];
        let pending =
            self.pending.iter().flat_map(|commit| &commit.needs).map(|extent| (&extent.segment, &extent.len));
        let mut gaps = behind.iter().chain(pending).chain(&self.staged).filter_map(|(&segment, &len)| {
            Some((segment, sent.gap(segment, len).filter(|_| !self.is_released(segment))?))
        });
        let is_readable = |(segment, _): &(SegmentId, _)| !self.unreadable.contains(segment);
        let first = gaps.next()?;
        Some(if is_readable(&first) { first } else { gaps.find(is_readable).unwrap_or(first) })
    }

    fn advance(&mut self) {
        while let Some(Commit { number, needs, dropped }) = self.pending.front() {
            let held_by = |holder: usize| {
                self.holders[holder].excluded_through < *number
                    && self.holders[holder].behind.keys().all(|segment| dropped.contains(segment))
                    && self.has(holder, needs)
            };
            let others = (0..self.owner()).filter(|&holder| held_by(holder)).count();
            if !self.quorum.is_met(held_by(self.owner()), others) && !planted::is_on(Bug::AnchorBeforeSync) {
                return;
            }
            let mut zones = self.zones.iter().enumerate().filter(|&(holder, _)| held_by(holder));
            if zones.next().is_some_and(|(_, first)| zones.all(|(_, zone)| zone == first)) {
                return;
            }
            let Commit { number, needs, .. } = self.pending.pop_front().expect("it was just seen");
            self.durable = number;
            for extent in
                needs.into_iter().filter(|extent| extent.len > 0 && !self.released.contains(&extent.segment))
            {
                grow(&mut self.settled, extent);
                if self.staged.get(&extent.segment).is_some_and(|&len| len <= extent.len) {
                    self.staged.remove(&extent.segment);
                }
                for holder in
                    self.holders.iter_mut().filter(|holder| !holder.synced.covers(extent.segment, extent.len))
                {
                    grow(&mut holder.behind, extent);
                }
            }
        }
    }
}
