//! Which bytes of a folder this process can account for: those that it has written, and those that it has examined.
//!
//! Any others were there at its start, or were put back or replayed since, so they may be commits that the ledger has lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::atomic::Ordering::Relaxed,
};

use keelbox_chain::SegmentId;

use super::{Folder, names};
use crate::Store;

pub(crate) type Accounts = BTreeMap<SegmentId, Account>;

#[derive(Clone, Copy)]
pub(crate) struct Account {
    len: u64,
    /// The store's count of [fresh starts](Store::examine_afresh).
    round: u64,
}

/// A segment as it was before it was read.
#[derive(Clone, Copy)]
pub struct Unexamined {
    pub segment: SegmentId,
    /// An earlier file of it is kept, which [may have more](Folder::take_unread).
    pub has_unread_file: bool,
    account: Account,
}

impl Unexamined {
    pub fn bytes(&self) -> u64 {
        self.account.len
    }
}

impl Store {
    /// Makes every segment unexamined. No I/O.
    pub fn examine_afresh(&self) {
        self.0.examination_round.fetch_add(1, Relaxed);
    }
}

impl Folder {
    /// The segments with bytes that are not accounted for. A restore's are left out, since they have no acknowledged write.
    pub fn unexamined(&self) -> io::Result<Vec<Unexamined>> {
        let (round, mut found) = (self.store().examination_round.load(Relaxed), Vec::new());
        let mut segments = BTreeSet::from_iter(self.buffered_segments());
        let files = self.store().list(&self.0.dir)?;
        let unread = BTreeSet::from_iter(files.iter().filter_map(|it| names::parse_unread(self.0.id, it)));
        segments.extend(files.iter().filter_map(|it| names::parse_segment(self.0.id, it)));
        for &segment in segments.union(&unread).filter(|it| !it.is_of_restore()) {
            let len = self.furthest_end(segment)?;
            let has_unread_file = unread.contains(&segment);
            if has_unread_file || len.is_some_and(|len| !self.accounts_for(segment, len)) {
                found.push(Unexamined {
                    segment,
                    has_unread_file,
                    account: Account { len: len.unwrap_or(0), round },
                });
            }
        }
        Ok(found)
    }

    /// Where a segment's last bytes end, in its file or the buffer, whatever gaps lie before them.
    pub fn furthest_end(&self, segment: SegmentId) -> io::Result<Option<u64>> {
        // The buffer first: bytes leave it only once they are in the file.
        Ok(self.buffered_end(segment).max(self.file_size(segment)?))
    }

    pub(super) fn accounts_for(&self, segment: SegmentId, len: u64) -> bool {
        let round = self.store().examination_round.load(Relaxed);
        self.0.accounts.lock().get(&segment).is_some_and(|it| it.round == round && it.len >= len)
    }

    /// Whether this process has made the segment.
    pub(super) fn is_own(&self, segment: SegmentId) -> bool {
        self.0.accounts.lock().get(&segment).is_some_and(|it| it.len == u64::MAX)
    }

    /// Bytes have come that nobody has examined, though the file may have been that long before.
    pub(super) fn doubt_from(&self, segment: SegmentId, offset: u64) {
        if !self.is_own(segment) {
            self.0.accounts.lock().entry(segment).and_modify(|it| it.len = it.len.min(offset));
        }
    }

    /// No I/O.
    pub fn note_examined(&self, segments: &[Unexamined]) {
        let mut accounts = self.0.accounts.lock();
        for &Unexamined { segment, account, .. } in segments {
            let known = accounts.entry(segment).or_insert(account);
            *known = Account { len: known.len.max(account.len), round: known.round.max(account.round) };
        }
    }

    /// Call it before this process writes a segment up to `len`. No I/O.
    pub fn account_for(&self, segment: SegmentId, len: u64) {
        let (round, mut accounts) = (self.store().examination_round.load(Relaxed), self.0.accounts.lock());
        let known = accounts.entry(segment).or_insert(Account { len, round });
        known.len = known.len.max(len);
    }
}
