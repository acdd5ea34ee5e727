//! Which hosts have not been heard since a group was found to have gone back. Any of them may keep a tenant that it has lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use keelbox_chain::{HostName, Milestone};
use keelbox_machine::{Backoff, level::Level};
use tokio::time::timeout;

use crate::{Mirrors, host::Host};

const RETRY: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(2));

#[derive(Default)]
pub(crate) struct RollCall {
    /// For each lost milestone, who has answered since.
    heard: BTreeMap<Milestone, BTreeSet<HostName>>,
    /// Those since whose loss every host has. They are saved, and lent.
    pub answered: BTreeSet<Milestone>,
}

impl Host {
    async fn unheard_since_rewind(&self, group: usize) -> BTreeSet<HostName> {
        if !self.machine.levels.allow(Level::EIGHT) || !self.ledger.has_gone_back(group).await {
            return BTreeSet::new();
        }
        let lost = self.ledger.lost_milestones(group);
        let unheard = |RollCall { heard, answered }: &RollCall| {
            let is_heard = |host: &HostName| {
                lost.iter()
                    .all(|it| answered.contains(it) || heard.get(it).is_some_and(|it| it.contains(host)))
            };
            BTreeSet::from_iter(self.other_hosts().into_keys().filter(|host| !is_heard(host)))
        };
        let asked = unheard(&self.heads.roll_call.lock());
        let memos = self.memos(|host| asked.contains(host), None).await;
        let mut call = self.heads.roll_call.lock();
        for (host, memo) in memos {
            call.answered.extend(memo.answered.into_iter().filter(|it| lost.contains(it)));
            lost.iter().for_each(|it| _ = call.heard.entry(*it).or_default().insert(host.clone()));
        }
        let unheard = unheard(&call);
        if unheard.is_empty() && (!asked.is_empty() || lost.iter().any(|it| !call.answered.contains(it))) {
            call.heard.retain(|it, _| !lost.contains(it));
            call.answered.extend(&lost);
            self.heads.unsynced.notify_one();
        }
        unheard
    }

    /// A host that returns must count as heard, though it is down again when somebody asks.
    pub async fn call_the_roll(self: Arc<Self>) {
        let watch = async |group| {
            let mut relinked = self.ledger.relinked(group);
            while relinked.changed().await.is_ok() {
                let mut retry = RETRY;
                while !self.unheard_since_rewind(group).await.is_empty() {
                    let _ = timeout(retry.pause(), relinked.changed()).await;
                }
            }
        };
        join_all((0..self.ledger.groups()).map(watch)).await;
    }
}

impl Mirrors {
    /// The hosts, but for the revoked, that have not answered since this one found `group` to have gone back.
    pub async fn unheard_since_rewind(&self, group: usize) -> BTreeSet<HostName> {
        self.host.unheard_since_rewind(group).await
    }
}
