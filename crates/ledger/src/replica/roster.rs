//! Keeps a group's roster of administrators and its process's equal.
//!
//! The process also hears decrees from hosts and from the first group. A leader puts those in its log, so a group that has
//! gone back gets its revocations again.

use std::{sync::Arc, time::Duration};

use keelbox_wire::Administrators;
use tokio::time::sleep;

use super::{Process, incarnation::Incarnation};
use crate::{
    directory::Caller,
    protocol::{FIRST_GROUP, Finding, INQUIRY_SERVICE, Inquiry, MAX_WRITE_DECREES, Write},
};

const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);

impl Incarnation {
    pub(super) fn administrators(&self) -> &Administrators {
        self.group.process.directory.node().administrators()
    }

    /// Gives the group's decrees to the process, if there are more than the `shared` ones of the last call.
    pub(super) fn share_roster(&self, shared: &mut usize) {
        let state = self.store.state.lock();
        let decrees = state.stored.roster.decrees();
        if std::mem::replace(shared, decrees.len()) != decrees.len() {
            let decrees = decrees.to_vec();
            drop(state);
            self.administrators().learn(&decrees);
        }
    }

    /// A write with decrees that the process has and the group lacks.
    pub(super) fn missing_decrees(&self) -> Option<Write> {
        let state = self.store.state.lock();
        let (logged, known) = (&state.stored.roster, self.administrators().roster());
        let missing = known.decrees().iter().filter(|decree| !logged.has(decree.id()));
        (known.decrees().len() > logged.decrees().len())
            .then(|| Write::Decrees(missing.take(MAX_WRITE_DECREES).cloned().collect()))
    }
}

/// For a process outside the first group. No host attends a group without tenants, so none would tell it.
pub(super) async fn follow(process: Arc<Process>) {
    let (directory, caller) = (&process.directory, Caller::new(INQUIRY_SERVICE));
    let administrators = directory.node().administrators();
    for member in (0..directory.members(FIRST_GROUP).len()).cycle() {
        let inquiry = Inquiry::Decrees { summary: administrators.roster().summary() };
        let finding = caller.call(directory, (FIRST_GROUP, member), inquiry, FOLLOW_INTERVAL).await;
        if let Ok(Finding::Decrees(decrees)) = finding {
            administrators.learn(&decrees);
        }
        sleep(FOLLOW_INTERVAL).await;
    }
}
