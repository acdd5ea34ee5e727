//! Transactions' use of the [docket](crate::docket), and who pays for its memory.

use keelbox_chain::Era;

use super::Txn;
use crate::{
    Error, Region, Space,
    docket::{Docket, Envelope, Finding, History, Kept, Mark, SessionId},
    region::state::State,
};

/// A docket is charged in steps of this size, so that a small one costs its tenant's share nothing.
const CHARGE_BYTES: usize = 4 << 10;
/// What a docket is cut to while its tenant has no memory to spare, or a disk is full.
pub const MEAGRE_BYTES: usize = 64 << 10;
/// The longest reply that is stored on a full disk, where a delete must not take more room than it frees.
const SHORT_REPLY_BYTES: usize = 128;
/// A key of [`Space::System`] that never has a value. Deleting it gives a commit to a transaction that has only a mark.
const NOTHING: &[u8] = b"";

/// Is told what a docket takes, and says whether its tenant is within its share.
pub type Payer = Box<dyn FnMut(usize) -> bool + Send>;

#[derive(Default)]
pub struct Marks {
    pub docket: Docket,
    era: Era,
    payer: Option<Payer>,
    charged_bytes: usize,
}

impl Marks {
    pub fn charge(&mut self) {
        loop {
            let bytes = self.docket.bytes() / CHARGE_BYTES * CHARGE_BYTES;
            let has_changed = std::mem::replace(&mut self.charged_bytes, bytes) != bytes;
            if self.payer.as_mut().filter(|_| has_changed).is_none_or(|pay| pay(bytes))
                || bytes <= MEAGRE_BYTES
            {
                return;
            }
            self.docket.shrink_to(bytes / 2);
        }
    }
}

impl Region {
    /// Says which era the generation is of, and who pays for the docket. Call it before any transaction.
    pub fn open_docket(&self, era: Era, payer: Payer) {
        let marks = &mut self.0.state.lock().marks;
        (marks.era, marks.payer) = (era, Some(payer));
        marks.charge();
    }

    /// It takes no lock, which a long transaction may be holding.
    pub fn history(&self, era: Era) -> History {
        History { tenant: self.0.folder.id(), era, restored_at: self.0.restored_at }
    }
}

impl Txn<'_> {
    /// [`Docket::find`] for a request whose tunnel began in this `history`. It looks at no key. Unless the
    /// request is new, the answer waits for every earlier write.
    pub fn find_request(
        &mut self,
        session: SessionId,
        history: &History,
        envelope: &Envelope,
        number: u64,
    ) -> Result<Finding, Error> {
        self.access.keep();
        let finding = self.access.with(|State { marks, .. }| {
            Ok(match self.region.history(marks.era) == *history {
                true => marks.docket.find(session, envelope, number),
                false => Finding::Unproven,
            })
        })?;
        if finding != Finding::New {
            self.see_everything();
        }
        Ok(finding)
    }

    /// Has the mark stored with this transaction's commit, which it gets even if it has written nothing. It must have
    /// [found](Self::find_request) the mark's requests to be new. A mark takes no quota.
    pub fn enter(&mut self, mut mark: Mark) -> Result<(), Error> {
        let is_long = |kept: &Kept| kept.reply.len() > SHORT_REPLY_BYTES;
        if mark.replies.iter().any(is_long) && self.access.peek(|state| state.room().is_full()) {
            mark.replies.retain(|kept| !is_long(kept));
        }
        if !self.wrote() {
            self.replace(Space::System, NOTHING, None, None)?;
        }
        self.mark = Some(mark);
        Ok(())
    }

    pub(super) fn mark_bytes(&self) -> u64 {
        self.mark.iter().flat_map(|mark| &mark.replies).map(|kept| kept.reply.len() as u64).sum()
    }
}

impl State {
    /// For a transaction whose writes have just been applied, when the ledger's time had reached `heard`.
    pub(super) fn note_write(&mut self, mark: Option<Mark>, heard: u64) {
        self.marks.docket.sweep(heard / 1000);
        mark.into_iter().for_each(|mark| self.marks.docket.enter(mark));
        self.marks.charge();
    }
}
