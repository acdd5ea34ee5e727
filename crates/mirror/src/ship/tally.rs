//! Which bytes each mirror has, and so which commits are durable. No I/O.
//!
//! A commit is durable once one and the same mirror has synced every byte that it and all earlier commits
//! need, other than released segments and those that it is the first to drop. Only what a mirror said since it was last [forgotten](Tally::forget)
//! counts, and it counts by ranges of bytes, so a hole is never hidden by what lies past it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use keelbox_chain::SegmentId;
use keelbox_store::Extent;

use crate::ranges::Ranges;

/// A length for each segment.
type Prefixes = BTreeMap<SegmentId, u64>;

fn extents(prefixes: &Prefixes) -> Vec<Extent> {
    prefixes.iter().map(|(&segment, &len)| Extent { segment, len }).collect()
}

fn grow(prefixes: &mut Prefixes, Extent { segment, len }: Extent) {
    let longest = prefixes.entry(segment).or_default();
    *longest = len.max(*longest);
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Mirror {
    /// Synced, or on its way.
    sent: Ranges,
    synced: Ranges,
    /// What durable commits need and this mirror has not synced.
    behind: Prefixes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Commit {
    number: u64,
    /// What it needs and the commit before it may not have.
    needs: Vec<Extent>,
    /// What the commit before it needed and it does not.
    dropped: Vec<SegmentId>,
}

/// One generation's account of its mirrors, which it numbers from 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally {
    durable: u64,
    /// What the commits up to `durable` need.
    settled: Prefixes,
    /// Later commits, oldest first.
    pending: VecDeque<Commit>,
    /// Bytes written ahead of the commit that will need them, until one mirror has them.
    staged: Prefixes,
    released: BTreeSet<SegmentId>,
    /// Segments with bytes that no host can read. They are sent last.
    unreadable: BTreeSet<SegmentId>,
    mirrors: Vec<Mirror>,
    /// Without this, commits do not wait for mirrors.
    required: bool,
}

impl Tally {
    /// Starts at the anchored version `number`, with nothing known of any mirror.
    pub fn new(number: u64, needs: &[Extent], mirrors: usize, required: bool) -> Self {
        let mut settled = Prefixes::new();
        needs.iter().filter(|extent| extent.len > 0).for_each(|&extent| grow(&mut settled, extent));
        let mirrors = vec![Mirror { behind: settled.clone(), ..Mirror::default() }; mirrors];
        let (pending, staged, released, unreadable) = Default::default();
        Self { durable: number, settled, pending, staged, released, unreadable, mirrors, required }
    }

    /// The newest commit that a whole mirror has had.
    pub fn durable(&self) -> u64 {
        self.durable
    }

    /// Whether every commit is durable.
    pub fn is_settled(&self) -> bool {
        self.pending.is_empty()
    }

    /// Whether `mirror` has all that the durable commits need.
    pub fn is_whole(&self, mirror: usize) -> bool {
        self.mirrors[mirror].behind.is_empty()
    }

    /// What the durable commits need and `mirror` has not synced.
    pub fn lacks(&self, mirror: usize) -> Vec<Extent> {
        extents(&self.mirrors[mirror].behind)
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

    /// A later commit will probably need this prefix.
    pub fn stage(&mut self, extent: Extent) {
        if !self.is_released(extent.segment) {
            grow(&mut self.staged, extent);
        }
    }

    /// The staged prefixes that no mirror has yet.
    pub fn staged(&self) -> Vec<Extent> {
        extents(&self.staged)
    }

    /// Whether `mirror` has synced all of `extents` that can still be needed.
    pub fn has(&self, mirror: usize, extents: &[Extent]) -> bool {
        let synced = &self.mirrors[mirror].synced;
        extents
            .iter()
            .all(|extent| synced.covers(extent.segment, extent.len) || self.is_released(extent.segment))
    }

    /// These bytes are on their way to `mirror`, so they are no longer a [gap](Self::gap).
    pub fn sent(&mut self, mirror: usize, segment: SegmentId, range: Range<u64>) {
        if !self.is_released(segment) {
            self.mirrors[mirror].sent.add(segment, range);
        }
    }

    /// `mirror` has synced these bytes.
    pub fn synced(&mut self, mirror: usize, spans: impl IntoIterator<Item = (SegmentId, Range<u64>)>) {
        let Mirror { sent, synced, behind } = &mut self.mirrors[mirror];
        for (segment, range) in spans.into_iter().filter(|(segment, _)| !self.released.contains(segment)) {
            sent.add(segment, range.clone());
            synced.add(segment, range);
            for owed in [&mut *behind, &mut self.staged] {
                if owed.get(&segment).is_some_and(|&len| synced.covers(segment, len)) {
                    owed.remove(&segment);
                }
            }
        }
        self.advance();
    }

    /// The link to `mirror` broke, or it took its word back: it counts again only once it has been compared.
    pub fn forget(&mut self, mirror: usize) {
        self.mirrors[mirror] = Mirror { behind: self.settled.clone(), ..Mirror::default() };
    }

    /// No published or later version needs `segment`.
    pub fn release(&mut self, segment: SegmentId) {
        self.released.insert(segment);
        self.unreadable.remove(&segment);
        self.settled.remove(&segment);
        self.staged.remove(&segment);
        for Mirror { sent, synced, behind } in &mut self.mirrors {
            sent.remove(segment);
            synced.remove(segment);
            behind.remove(&segment);
        }
        self.advance();
    }

    /// Puts `segment` behind all others. Once nothing else is left to send to `mirror`, returns all such segments.
    pub fn put_off(&mut self, mirror: usize, segment: SegmentId) -> Option<Vec<SegmentId>> {
        self.unreadable.insert(segment);
        let (next, _) = self.gap(mirror)?;
        self.unreadable.contains(&next).then(|| self.unreadable.iter().copied().collect())
    }

    /// The first bytes that `mirror` needs and has not been sent.
    pub fn gap(&self, mirror: usize) -> Option<(SegmentId, Range<u64>)> {
        let Mirror { sent, behind, .. } = &self.mirrors[mirror];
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
        while let Some(Commit { needs, dropped, .. }) = self.pending.front() {
            let held_by = |mirror: usize| {
                self.mirrors[mirror].behind.keys().all(|segment| dropped.contains(segment))
                    && self.has(mirror, needs)
            };
            if self.required && !(0..self.mirrors.len()).any(held_by) {
                return;
            }
            let Commit { number, needs, .. } = self.pending.pop_front().expect("it was just seen");
            self.durable = number;
            for extent in
                needs.into_iter().filter(|extent| extent.len > 0 && !self.released.contains(&extent.segment))
            {
                grow(&mut self.settled, extent);
                for mirror in
                    self.mirrors.iter_mut().filter(|mirror| !mirror.synced.covers(extent.segment, extent.len))
                {
                    grow(&mut mirror.behind, extent);
                }
            }
        }
    }
}
