//! Filling a host that holds far less than its neighbours, as a new one does.
//!
//! Load is compared by copies held, which failovers and moves among a tenant's holders do not change, so those
//! never set it off. The exception is a host that replaces another: it is filled with mirrors and owns nothing. So
//! tenants owned are compared too, once a host has been well for much longer than its own take to come home.
//! Each host gives one thing away at a time, and the margins are wide, so the fleet comes to rest.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{Descriptor, HostName, Placement};
use tokio::time::sleep;

use crate::Placer;
use crate::{calls::Status, choose::replace_mirror, upkeep::SETTLED};

/// The pause between looks at the peers, and between two steps while there is something to do.
const LOOK_EVERY: Duration = Duration::from_secs(5);
const STEP_EVERY: Duration = Duration::from_millis(100);
/// How long a host must have been well before the number of tenants that it owns is taken to be for good.
const LONG_SETTLED: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq, Eq)]
enum Step {
    /// Hand the tenant to the light host.
    Owner,
    /// Make the light host a mirror in the place of this one.
    Mirror(HostName),
}

/// What `light` should get of a tenant of the host whose status is `mine`.
fn step(
    descriptor: &Descriptor,
    mine: &Status,
    light: &HostName,
    statuses: &BTreeMap<HostName, Status>,
) -> Option<Step> {
    let theirs = &statuses[light];
    if !descriptor.former.is_empty() || descriptor.placement.home.is_some() {
        return None;
    }
    // Otherwise the first host to notice the light one would give it more than a share.
    let above_mean = mine.owned * statuses.len() > statuses.values().map(|peer| peer.owned).sum();
    let owns_more = above_mean && theirs.owned + 2 <= mine.owned;
    let only_mirrors = theirs.well_for >= LONG_SETTLED
        && theirs.owned + 6 <= mine.owned
        && theirs.owned * 4 < mine.owned * 3
        && descriptor.mirrors.contains(light);
    if !descriptor.placement.pinned && owns_more && (theirs.held * 4 < mine.held * 3 || only_mirrors) {
        return Some(Step::Owner);
    }
    let heavy = |mirror: &&HostName| {
        statuses.get(*mirror).is_some_and(|it| it.held >= (2 * theirs.held).max(theirs.held + 8))
    };
    let replaced = descriptor.mirrors.iter().find(heavy).filter(|_| !descriptor.mirrors.contains(light));
    replaced.cloned().map(Step::Mirror)
}

impl Placer {
    pub(crate) async fn even_out(self) {
        loop {
            let pause = if self.take_one_step().await.is_some() { STEP_EVERY } else { LOOK_EVERY };
            sleep(self.env.machine.jitter(pause)).await;
        }
    }

    /// `None` means that there was nothing to do, or that it failed.
    async fn take_one_step(&self) -> Option<()> {
        let env = &self.env;
        let (mine, shipped) = (self.status(), env.mirrors.shipped());
        // Tenants that are away from home will change the counts when they go back.
        let going_home = |home: &HostName| self.hosts.lock().is_eligible(home);
        let expecting =
            shipped.iter().filter_map(|(head, _)| head.descriptor().placement.home.as_ref()).any(going_home);
        if mine.well_for < SETTLED || shipped.is_empty() || expecting {
            return None;
        }
        let peers: Vec<_> = self.hosts.lock().peers().cloned().collect();
        let statuses = self.statuses(peers).await;
        let settled = statuses.iter().filter(|(_, status)| status.willing && status.well_for >= SETTLED);
        let (emptiest, _) = settled.clone().min_by_key(|(_, status)| status.held)?;
        let (idlest, _) = settled.min_by_key(|(_, status)| status.owned)?;
        let step_for = |light: &HostName| {
            shipped.iter().find_map(|(head, progress)| {
                let descriptor = head.descriptor();
                let sound = descriptor.mirrors.iter().all(|mirror| progress.whole.contains(mirror));
                let step = step(descriptor, &mine, light, &statuses).filter(|_| sound)?;
                Some((light.clone(), head, step, self.busy(&descriptor.name)?))
            })
        };
        let (light, head, step, busy) = step_for(emptiest).or_else(|| step_for(idlest))?;
        match step {
            Step::Owner => {
                self.hand_over(&busy, &light, Placement::default(), Some(mine.owned - 1)).await.ok().map(drop)
            }
            Step::Mirror(old) => {
                self.amend_holders(&busy, head, move |descriptor| {
                    replace_mirror(descriptor, Some(&old), &light);
                    Ok(())
                })
                .await;
                Some(())
            }
        }
    }
}
