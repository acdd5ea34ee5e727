//! The hosts that a group has heard since it could last have gone back.
//!
//! A running replica forgets nothing, so a group cannot go back while a majority of it runs on. The log therefore names the
//! members' starts. When most of them have changed at once, the hosts that it had heard count no more. A leader
//! names such starts only once its [wait for hosts](super::gathering) is over, so that entry ends the wait on every replica.

use std::collections::BTreeSet;

use keelbox_chain::HostName;
use keelbox_ledger_client::Starts;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Muster {
    starts: Option<Starts>,
    pub heard: BTreeSet<HostName>,
}

impl Muster {
    /// Whether a majority has run on from the starts that the log names to these.
    pub fn is_of(&self, starts: &Starts) -> bool {
        let runs_on = |&member: &usize| {
            starts.of(member).is_some_and(|it| self.starts.as_ref().and_then(|it| it.of(member)) == Some(it))
        };
        (0..starts.members()).filter(runs_on).count() > starts.members() / 2
    }

    /// Those of a leader's `hosts` that it must write with its `starts`, or `None` if the log has all that.
    pub fn news<'a>(
        &self,
        starts: &Starts,
        hosts: impl Iterator<Item = &'a HostName>,
    ) -> Option<Vec<HostName>> {
        let is_same = self.starts.as_ref() == Some(starts);
        let hosts = Vec::from_iter(hosts.filter(|it| !is_same || !self.heard.contains(*it)).cloned());
        (!is_same || !hosts.is_empty()).then_some(hosts)
    }

    pub fn take(&mut self, starts: &Starts, hosts: &[HostName]) {
        if !self.is_of(starts) {
            self.heard.clear();
        }
        self.starts = Some(starts.clone());
        self.heard.extend(hosts.iter().cloned());
    }
}
