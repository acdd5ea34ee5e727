//! An administrator's order to go on without most of the disks, from its arrival until the log has recorded it.
//!
//! A forced group may lack acknowledged anchors, so nothing may be served from it before the record that says so. A start
//! that obeys therefore **owes** that record, and so does every peer that hears from it. Its next round tells them all.
//!
//! - A leader that owes a record puts it in its next entry, and answers nothing before that.
//! - A start that owes one does not witness, and its disk stays lost. So a crash before the record needs a new order.

use std::io;

use keelbox_ledger_client::{Forcing, LedgerTime, Order, Waiver};
use keelbox_machine::planted::{self, Bug};
use tokio::time::sleep;

use super::{incarnation::Incarnation, rounds::ASK_AGAIN};

/// Ends a start, which then formats its folder. The group needs one more order, for the new start.
#[derive(Debug, thiserror::Error)]
#[error("the group is forced, and no disk of it has any history")]
pub(super) struct Blank;

impl Incarnation {
    /// Whether this start obeys.
    pub fn obey(&self, order: Order) -> bool {
        let mut recovery = self.recovery.lock();
        let lost = recovery.lost_majority().unwrap_or_default();
        let forcing = Forcing { id: order.force_id(), lost, time: LedgerTime::default() };
        let is_force = order.waiver == Waiver::Force;
        let obeys = recovery.obey(order);
        // Under the lock, so that no round begins with the order and without the debt.
        if obeys && is_force {
            self.owe(&[forcing]);
        }
        obeys
    }

    pub fn owe(&self, forcings: &[Forcing]) {
        for forcing in forcings.iter().filter(|_| !planted::is_on(Bug::ForceIsNotRecorded)) {
            let mut debts = self.debts.lock();
            if debts.iter().all(|it| it.id != forcing.id) {
                tracing::warn!(group = self.group.number, "the administrator has forced the group to go on");
                debts.push(*forcing);
            }
        }
    }

    /// The records that this start owes, and has not applied.
    pub fn owed(&self) -> Vec<Forcing> {
        let mut owed = self.debts.lock().clone();
        owed.retain(|forcing| !self.store.state.lock().has_recorded(forcing));
        owed
    }

    pub async fn await_no_debt(&self) {
        while !self.owed().is_empty() {
            sleep(ASK_AGAIN).await;
        }
    }

    /// For a start that has agreed. With no entry on any disk, nobody could be elected.
    pub fn require_history(&self) -> io::Result<()> {
        let has_no_floor = self.recovery.lock().may_vote_for(None);
        if has_no_floor && !self.owed().is_empty() { Err(io::Error::other(Blank)) } else { Ok(()) }
    }
}
