//! How far each group was last heard to be, and whether it has gone back from there.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Head, Milestone};
use tokio::time::Instant;

use crate::{
    Client, Forbidden,
    protocol::{Answer, Read, Write},
};

/// The most earlier milestones that are kept of one group.
const MAX_EARLIER: usize = 16;
/// How long a milestone that the group lacks is kept. Until then, a tenant whose holders are silent waits for them.
const LOST_KEPT: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(crate) struct Milestones {
    last: Option<Milestone>,
    /// No link has opened since `last` was heard, so no replica has started again.
    is_current: bool,
    /// Those from before a link opened, until the group has been found to have them. Each says whether its loss
    /// would be news: this process has heard it, and has not found it lacking.
    earlier: BTreeMap<Milestone, bool>,
    linked_at: Option<Instant>,
    rewound_at: Option<Instant>,
    /// When each of the earlier ones was first found lacking.
    lost: BTreeMap<Milestone, Instant>,
}

impl Milestones {
    pub fn hear(&mut self, milestone: Milestone) {
        (self.last, self.is_current) = (Some(milestone), true);
    }

    pub fn note_link(&mut self, now: Instant) {
        let was_current = std::mem::take(&mut self.is_current);
        self.linked_at = Some(now);
        self.last.into_iter().for_each(|last| self.keep(last, was_current));
    }

    fn keep(&mut self, milestone: Milestone, is_own: bool) {
        // Lost ones stay for good, and must not crowd this out.
        if is_own && self.earlier.len() == MAX_EARLIER {
            self.earlier.pop_first();
        }
        if self.earlier.len() < MAX_EARLIER {
            *self.earlier.entry(milestone).or_default() |= is_own;
        }
    }

    fn forget_old_losses(&mut self) {
        for (milestone, _) in self.lost.extract_if(.., |_, found| found.elapsed() > LOST_KEPT) {
            self.earlier.remove(&milestone);
        }
    }

    fn vouches_for(&self, milestone: Milestone) -> bool {
        self.is_current
            && self.last.is_some_and(|it| it.author == milestone.author && it.index >= milestone.index)
    }
}

impl Client {
    fn milestones_of(&self, group: usize) -> parking_lot::MutexGuard<'_, Milestones> {
        self.0.groups[group].shared.milestones.lock()
    }

    /// The last that a leader of `group` has told this enclave.
    pub fn milestone(&self, group: usize) -> Option<Milestone> {
        self.milestones_of(group).last
    }

    /// The time since a link to `group` last opened. It cannot have gone back in that time.
    pub fn linked_for(&self, group: usize) -> Duration {
        self.milestones_of(group).linked_at.map_or(Duration::ZERO, |at| at.elapsed())
    }

    /// All that could show a group to have gone back, each with its group.
    pub fn milestones(&self) -> Vec<(usize, Milestone)> {
        let of = |group| {
            let mut known = self.milestones_of(group);
            known.forget_old_losses();
            Vec::from_iter(known.earlier.keys().chain(&known.last).map(|it| (group, *it)))
        };
        (0..self.groups()).flat_map(of).collect()
    }

    /// Takes the [milestones](Self::milestones) of another process.
    pub fn learn_milestones(&self, milestones: &[(usize, Milestone)]) {
        for &(group, milestone) in milestones.iter().filter(|(group, _)| *group < self.groups()) {
            self.milestones_of(group).keep(milestone, false);
        }
    }

    /// Whether `group` has lost an entry that it had committed.
    pub async fn lacks(&self, group: usize, milestone: Milestone) -> bool {
        if self.milestones_of(group).vouches_for(milestone) {
            return false;
        }
        let lacks = self.read(group, Read::Lacks(milestone), |answer| match answer {
            Answer::Flag(lacks) => Ok(lacks),
            other => Err(other),
        });
        lacks.await
    }

    /// Whether `group` lacks any of the earlier milestones. Those that it has are forgotten.
    pub async fn has_gone_back(&self, group: usize) -> bool {
        self.milestones_of(group).forget_old_losses();
        let earlier = Vec::from_iter(self.milestones_of(group).earlier.keys().copied());
        let are_lacking = join_all(Vec::from_iter(earlier.iter().map(|it| self.lacks(group, *it)))).await;
        for (milestone, is_lacking) in earlier.iter().zip(&are_lacking) {
            if !is_lacking {
                self.milestones_of(group).earlier.remove(milestone);
                continue;
            }
            self.milestones_of(group).lost.entry(*milestone).or_insert_with(Instant::now);
            if self.milestones_of(group).earlier.get_mut(milestone).is_some_and(std::mem::take) {
                self.milestones_of(group).rewound_at = Some(Instant::now());
            }
        }
        are_lacking.contains(&true)
    }

    /// The time since any group was last found to have gone back while this process ran.
    pub fn since_rewind(&self) -> Option<Duration> {
        (0..self.groups())
            .filter_map(|group| self.milestones_of(group).rewound_at)
            .max()
            .map(|at| at.elapsed())
    }

    /// Has the ledger take no fence after `head`'s generation until the hosts have been heard, as if it had been forced.
    pub async fn doubt(&self, head: &Head) -> Result<(), Forbidden> {
        let group = self.group_of(&head.descriptor().name);
        self.mark(group, Write::Doubt(head.tenant(), head.generation())).await.map(drop)
    }
}
