//! Reading which tenants the ledger gives this host, at its start and now and then.
//!
//! If every host dialled every group, a restart of the fleet would cost hosts times groups. So the disk chooses which
//! groups are read at once. It decides nothing else: every group is read in the end, and a request for an unknown tenant
//! or the removal of a copy reads that tenant's head for itself.

use std::{collections::BTreeSet, time::Duration};

use futures::future::{join_all, select};
use keelbox_ledger_client::protocol::FIRST_GROUP;
use tokio::time::{sleep, timeout};

use crate::Enclave;

/// A dead predecessor's last fence can land after the first read of the heads, so they are soon read again.
const FIRST_GAP: Duration = Duration::from_secs(8);
const GAP: Duration = Duration::from_secs(120);
/// The time between two of the groups that a start does not read at once.
const SPACING: Duration = Duration::from_secs(1);

impl Enclave {
    pub(crate) async fn sweep(self) {
        let (likely, groups) = (self.likely_groups().await, self.env.ledger.groups());
        let mut others = Vec::from_iter((0..groups).filter(|group| !likely.contains(group)));
        if !others.is_empty() {
            // Hosts that start together must not come to one group together.
            let first = u32::from_le_bytes(self.env.machine.random()) as usize % others.len();
            others.rotate_left(first);
        }
        for (turn, group) in (0..).zip(others) {
            self.env.succession.spawn(self.clone().sweep_later(group, SPACING * turn));
        }
        let read = async |&group| {
            self.read_group(group).await;
            self.env.succession.spawn(self.clone().sweep_again(group));
        };
        join_all(likely.iter().map(read)).await;
        self.swept.cancel();
    }

    /// The first group, and those of the tenants in the folders and the saved heads. A disk that names no tenant
    /// may be a replacement, so then any group is as likely as another.
    async fn likely_groups(&self) -> BTreeSet<usize> {
        let (env, all) = (&self.env, 0..self.env.ledger.groups());
        if all.len() == 1 {
            return all.collect();
        }
        let store = env.store.files();
        let Ok(mut names) = env.machine.blocking(move || store.tenants()).await else { return all.collect() };
        names.extend(env.mirrors.seen().at_least().names());
        if names.is_empty() {
            return all.collect();
        }
        names.iter().map(|name| env.ledger.group_of(name)).chain([FIRST_GROUP]).collect()
    }

    /// Reads a group when its turn comes, or as soon as something else, such as a client's request, has dialled it.
    async fn sweep_later(self, group: usize, turn: Duration) {
        let (env, mut linked) = (&self.env, self.env.ledger.relinked(group));
        let wait = env.machine.jitter(FIRST_GAP) + turn;
        let is_early = env.ledger.attends(group) || timeout(wait, linked.changed()).await.is_ok();
        self.read_group(group).await;
        if is_early { self.sweep_again(group).await } else { self.keep_sweeping(group).await }
    }

    async fn sweep_again(self, group: usize) {
        sleep(self.env.machine.jitter(FIRST_GAP)).await;
        self.read_group(group).await;
        self.keep_sweeping(group).await;
    }

    async fn keep_sweeping(&self, group: usize) {
        let (env, mut lost) = (&self.env, self.env.lost_to_clone.subscribe());
        let mut pauses = env.pulse().pauses();
        for round in 2.. {
            // A clone that took one tenant tried for all, and may have died before it told anyone of the idle ones.
            // One that has lived only while this process was paused has left no sign at all.
            let signs = select(Box::pin(lost.changed()), Box::pin(pauses.changed()));
            if timeout(env.machine.jitter(GAP), signs).await.is_ok() {
                if env.ledger.attends(group) {
                    self.read_group(group).await;
                }
                sleep(FIRST_GAP).await;
                lost.mark_unchanged();
                pauses.mark_unchanged();
            }
            // Of the groups that named this host in no tenant, one is read each round, so that a larger fleet adds no traffic.
            if env.ledger.attends(group) || round % env.ledger.groups() == group {
                self.read_group(group).await;
            }
        }
    }

    /// Takes up whatever the group's heads give this host to do.
    pub(crate) async fn read_group(&self, group: usize) {
        self.env.mirrors.visit_heads(group, |head| self.take_up(head)).await;
    }
}
