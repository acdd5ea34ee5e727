//! Who wrote each entry of a replica's log, since long before its snapshot. No I/O.
//!
//! Raft takes two entries with one term and index to be the same. That fails once a whole group has gone back to old
//! disks, since it then uses its terms again. But a leader's start has a random id and never leads a term twice, so
//! two entries with one index, term and start are the same, and so are all the entries before them.

use keelbox_chain::Milestone;
use serde::{Deserialize, Serialize};

use crate::{StartId, protocol::Term, raft::Position};

/// The spans that a snapshot keeps. Each election adds two.
const MAX_SPANS: usize = 8192;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Timeline {
    /// In order. The entries before the first are committed, and their authors are forgotten.
    spans: Vec<Span>,
    end: u64,
}

/// The entries from `first` until the next span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Span {
    first: u64,
    term: Term,
    /// `None` for the empty entry that opens a term, and for entries of formats before 5.
    author: Option<StartId>,
}

impl Timeline {
    /// The index after the last entry's.
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn last(&self) -> Option<Position> {
        self.position(self.end.checked_sub(1)?)
    }

    pub(crate) fn position(&self, index: u64) -> Option<Position> {
        self.span(index).map(|span| Position { term: span.term, index })
    }

    /// `None` for an entry that has no author.
    pub(crate) fn milestone(&self, index: u64) -> Option<Milestone> {
        Some(Milestone { index, author: *self.span(index)?.author?.0.first_chunk()? })
    }

    /// An entry whose author is forgotten passes.
    pub(crate) fn lacks(&self, milestone: Milestone) -> bool {
        self.spans.first().is_none_or(|oldest| oldest.first <= milestone.index)
            && self.milestone(milestone.index) != Some(milestone)
    }

    fn span(&self, index: u64) -> Option<&Span> {
        self.spans[..self.spans.partition_point(|span| span.first <= index)]
            .last()
            .filter(|_| index < self.end)
    }

    /// Adds the next entry. Its `author` is asked for only if the entries before do not tell.
    pub fn push(&mut self, at: Position, author: impl FnOnce() -> Option<StartId>) {
        let before = self.spans.last().filter(|span| span.term == at.term);
        if before.is_none_or(|span| span.author.is_none() && span.first + 1 == at.index) {
            let span = Span { first: at.index, term: at.term, author: author() };
            if before.is_none() || span.author.is_some() {
                self.spans.push(span);
            }
        }
        self.end = at.index + 1;
    }

    /// Forgets the oldest authors, if there are too many. All its entries must be committed.
    pub(crate) fn abridge(&mut self) {
        self.spans.drain(..self.spans.len().saturating_sub(MAX_SPANS));
    }

    /// Drops the entries from index `end` on.
    pub(crate) fn truncate(&mut self, end: u64) {
        self.spans.retain(|span| span.first < end);
        self.end = if self.spans.is_empty() { 0 } else { self.end.min(end) };
    }

    /// The end of the commands that are of a format before 5. Only the entry that opens a term has no author since.
    pub(crate) fn end_of_old_formats(&self) -> u64 {
        let ends = self.spans.iter().skip(1).map(|span| span.first).chain([self.end]);
        let old =
            self.spans.iter().zip(ends).filter(|(span, end)| span.author.is_none() && *end > span.first + 1);
        old.last().map_or(0, |(_, end)| end)
    }

    /// The end of the entries that Raft orders no later than `limit`.
    pub(crate) fn end_within(&self, limit: Position) -> u64 {
        let later = self.spans.iter().find_map(|span| {
            let first = if span.term == limit.term { span.first.max(limit.index + 1) } else { span.first };
            (span.term >= limit.term && self.position(first) > Some(limit)).then_some(first)
        });
        later.unwrap_or(self.end)
    }

    /// The first index at which the two are known to differ, or else the end of the shorter.
    pub(crate) fn shared(&self, other: &Self) -> u64 {
        let end = self.end.min(other.end);
        let differs = |&index: &u64| match (self.span(index), other.span(index)) {
            (Some(ours), Some(theirs)) => (ours.term, ours.author) != (theirs.term, theirs.author),
            // Terms only rise along a log, so that much is known of a forgotten entry.
            (Some(ours), None) => ours.term > other.spans[0].term,
            (None, Some(theirs)) => theirs.term > self.spans[0].term,
            (None, None) => false,
        };
        let changes = self.spans.iter().chain(&other.spans).map(|span| span.first);
        changes.filter(|&index| index < end).filter(differs).min().unwrap_or(end)
    }

    /// Whether some term has entries in both after they part. In one history a term has one leader, with one log.
    pub(crate) fn reuses_a_term_of(&self, other: &Self) -> bool {
        let fork = self.shared(other);
        let theirs: Vec<_> = other.terms_from(fork).collect();
        self.terms_from(fork).any(|term| theirs.binary_search(&term).is_ok())
    }

    pub(crate) fn terms_from(&self, index: u64) -> impl Iterator<Item = Term> {
        let later = self.spans.iter().filter(move |span| span.first > index);
        self.span(index).into_iter().chain(later).map(|span| span.term)
    }
}
