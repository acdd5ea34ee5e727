//! Hearing from an enclave that an entry is committed, when the leader was cut off before it could say so.
//!
//! Raft is given the heartbeat that this replica's own leader would have sent. It brings no entry and no new term, and it
//! counts only if this log has that very entry, and this replica talks to the start that has applied it.

use keelbox_ledger_client::protocol::Applied;
use openraft::raft::AppendEntriesRequest;

use super::incarnation::Incarnation;
use crate::raft::Vote;

impl Incarnation {
    pub fn last_applied(&self) -> Option<Applied> {
        let timeline = &self.store.state.lock().stored.timeline;
        let entry = timeline.milestone(timeline.end().checked_sub(1)?)?;
        self.is_witness().then_some(Applied { by: self.start, entry })
    }

    /// `None` if it is no news, or does not count.
    pub async fn hear_of_commit(&self, member: usize, Applied { by, entry }: Applied) -> Option<()> {
        let is_peer = self.group.peers().any(|it| it == member) && self.knows(member, by);
        if !is_peer || !self.is_witness() || entry.index < self.store.state.lock().stored.timeline.end() {
            return None;
        }
        let own = self.store.report();
        let at = own.timeline.position(entry.index).filter(|it| it.term == own.vote)?;
        if own.timeline.milestone(entry.index) != Some(entry) || usize::from(at.term.member) == self.group.me
        {
            return None;
        }
        let heartbeat = AppendEntriesRequest {
            vote: Vote::new_committed(at.term.number, at.term.member),
            prev_log_id: Some(at.into()),
            entries: Vec::new(),
            leader_commit: Some(at.into()),
        };
        self.running().ok()?.append_entries(heartbeat).await.ok()?.ok().map(drop)
    }
}
