//! The hosts that a group has heard since it could last have gone back.
//!
//! A running replica forgets nothing, so a group cannot go back while a majority of it runs on. The log therefore names the
//! members' starts. When most of them have changed at once, the hosts that it had heard count no more.

use std::collections::BTreeSet;

use keelbox_chain::HostName;
use keelbox_ledger_client::Starts;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Muster {
    starts: Option<Starts>,
    heard: BTreeSet<HostName>,
}

impl Muster {
    pub fn has_heard(&self, host: &HostName) -> bool {
        self.heard.contains(host)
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
        let before = self.starts.replace(starts.clone());
        let runs_on = |&member: &usize| {
            starts.of(member).is_some_and(|it| before.as_ref().and_then(|it| it.of(member)) == Some(it))
        };
        if (0..starts.members()).filter(runs_on).count() <= starts.members() / 2 {
            self.heard.clear();
        }
        self.heard.extend(hosts.iter().cloned());
    }
}
