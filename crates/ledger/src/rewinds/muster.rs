//! The hosts that a group has heard since it could last have gone back.
//!
//! A running replica forgets nothing, so a group cannot go back while a majority of it runs on. The log therefore names the
//! members' starts. When most of them have changed at once, the hosts that it had heard count no more, and it answers nobody for
//! [`HOSTS_WAIT`]. A leader names such starts only after that, so its entry ends the wait on every replica.
//!
//! The wait never ends early, since the only host that knows may be one that the group and all its other hosts have forgotten.

use std::{collections::BTreeSet, time::Duration};

use keelbox_chain::HostName;
use keelbox_ledger_client::Starts;
use serde::{Deserialize, Serialize};

/// A host that has not reached a group by the time that it has had a leader for this long counts as out of reach.
pub const HOSTS_WAIT: Duration = Duration::from_secs(3);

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

    /// Whether the log has never named a start.
    pub fn is_blank(&self) -> bool {
        self.starts.is_none()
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
