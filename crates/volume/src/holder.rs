//! Who may use a volume, and which change comes next. Plain rules, with no I/O.
//!
//! They guarantee that a volume has one writer, that its changes apply in order and once each, and that a fetch
//! is answered only from a state that has every change which it needs.

use keelbox_chain::Digest;
use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};

/// Random, and fresh for each attempt to open a volume, so that a session which has ended never comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionId(pub [u8; 16]);

impl SessionId {
    /// One that follows from these bytes, and that nobody can make equal to another's.
    pub(crate) fn standing_for(bytes: &[u8]) -> Self {
        Self(*Digest::of(bytes).0.first_chunk().expect("a digest is longer"))
    }
}

/// The session that holds a volume. It is stored in the same transaction as each of its changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub session: SessionId,
    /// The number of its last change. The first is 1.
    pub applied: u64,
}

/// Why a request is not served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// Another session holds the volume. Only the gate can make this final: a stale owner sees it too.
    Replaced,
    /// The tenant has booted since, and lost changes that had no anchor. The client must send them again.
    Behind,
}

impl Holder {
    /// The holder after an attempt to open the volume, or the session that the attempt should have named.
    ///
    /// Naming the session that it replaces keeps an attempt that the host has delayed from evicting a later one.
    pub fn open(
        current: Option<Self>,
        session: SessionId,
        replaces: Option<SessionId>,
    ) -> Result<Self, Option<SessionId>> {
        let current = current.map(|holder| holder.session);
        if current == replaces { Ok(Self { session, applied: 0 }) } else { Err(current) }
    }

    /// Whether this state is `session`'s, and has all its changes up to `number`.
    pub fn has(self, session: SessionId, number: u64) -> Result<(), Mismatch> {
        if self.session != session {
            Err(Mismatch::Replaced)
        } else if self.applied < number {
            Err(Mismatch::Behind)
        } else {
            Ok(())
        }
    }

    /// Takes change `number`, and says whether to apply it. One that is here already is only acknowledged.
    pub fn advance(&mut self, session: SessionId, number: u64) -> Result<bool, Mismatch> {
        self.has(session, number.saturating_sub(1))?;
        let is_new = number > self.applied;
        self.applied = self.applied.max(number);
        Ok(is_new || planted::is_on(Bug::ChangeAppliedTwice))
    }

    /// Whether a fetch may be answered from this state, without asking the ledger.
    pub fn may_answer(self, session: SessionId, needs: u64) -> bool {
        self.has(session, needs).is_ok() || planted::is_on(Bug::StaleOwnerAnswersFetch)
    }
}
