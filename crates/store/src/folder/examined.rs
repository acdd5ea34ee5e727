//! Which bytes of a folder this process can account for: those that it has written, and those that it has examined.
//!
//! Any others were there at its start, or were put back or replayed since, so they may be commits that the ledger has lost.

use std::{collections::BTreeMap, io, sync::atomic::Ordering::Relaxed};

use keelbox_chain::SegmentId;

use super::Folder;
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
    account: Account,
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
        for segment in self.segments()?.into_iter().filter(|it| !it.is_of_restore()) {
            // The buffer first: bytes leave it only once they are in the file.
            let Some(len) = self.buffered_end(segment).max(self.file_size(segment)?) else { continue };
            if self.0.accounts.lock().get(&segment).is_none_or(|it| it.round < round || it.len < len) {
                found.push(Unexamined { segment, account: Account { len, round } });
            }
        }
        Ok(found)
    }

    /// No I/O.
    pub fn note_examined(&self, segments: &[Unexamined]) {
        let mut accounts = self.0.accounts.lock();
        for &Unexamined { segment, account } in segments {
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
