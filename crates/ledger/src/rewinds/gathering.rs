//! The wait for hosts, after most of a group's replicas have started together.
//!
//! Only then can the group have gone back, and only a host's landmark can show it. So it answers nobody until it has judged
//! every host that it knows. A dead host must not stop it, so the wait has a limit, which nothing that a host says can move.

use std::{collections::BTreeSet, time::Duration};

use keelbox_chain::HostName;

/// A host that has not reached a group by the time that it has had a leader for this long counts as out of reach.
pub const HOSTS_WAIT: Duration = Duration::from_secs(3);

/// What one start of a replica has seen of that wait.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gathering {
    /// For how long the group has had a leader.
    pub listened: Duration,
    pub judged: BTreeSet<HostName>,
    /// A landmark has forced the group. Nothing is then served or denied before every host has answered, so it need wait no more.
    pub is_forced: bool,
    /// The operator has said which hosts there are.
    pub is_told_hosts: bool,
}

impl Gathering {
    /// A group that `has_lost_disks` has been forced by the operator, and does not know whose answers it needs.
    pub fn is_over(&self, known: &BTreeSet<HostName>, has_lost_disks: bool) -> bool {
        self.listened >= HOSTS_WAIT
            || if has_lost_disks {
                self.is_told_hosts
            } else {
                self.is_forced || known.is_subset(&self.judged)
            }
    }
}
