//! Which hosts have not been heard since a group was found to have gone back. Any of them may keep a tenant that it has lost.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::{HostName, Milestone};

use crate::Mirrors;

#[derive(Default)]
pub(crate) struct RollCall {
    /// For each lost milestone, who has answered since.
    heard: BTreeMap<Milestone, BTreeSet<HostName>>,
    /// Those since whose loss every host has. They are saved, and lent.
    pub answered: BTreeSet<Milestone>,
}

impl Mirrors {
    /// Notes that `hosts` have answered since these milestones were `lost`. Returns those that have yet to, but for the revoked,
    /// each with its address.
    pub fn unheard_after(&self, lost: &[Milestone], hosts: &[HostName]) -> BTreeMap<HostName, String> {
        let (mut unheard, heads) = (self.host.other_hosts(), &self.host.heads);
        let RollCall { heard, answered } = &mut *heads.roll_call.lock();
        let open = Vec::from_iter(lost.iter().filter(|it| !answered.contains(it)));
        open.iter().for_each(|it| heard.entry(**it).or_default().extend(hosts.iter().cloned()));
        unheard.retain(|host, _| open.iter().any(|it| !heard[*it].contains(host)));
        if unheard.is_empty() && !open.is_empty() {
            heard.retain(|it, _| !lost.contains(it));
            answered.extend(lost);
            heads.unsynced.notify_one();
        }
        unheard
    }

    /// Takes the word of any of `hosts` that it has heard all since these milestones were `lost`.
    pub async fn borrow_roll_calls(&self, lost: &[Milestone], hosts: &BTreeMap<HostName, String>) {
        for (_, memo) in self.host.memos(|host| hosts.contains_key(host), None).await {
            let answered = memo.answered.into_iter().filter(|it| lost.contains(it));
            self.host.heads.roll_call.lock().answered.extend(answered);
        }
    }
}
