//! What a command must know of a fence before it reports a change, though the ledger may lose records.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use keelbox_chain::{Head, HostName, Lineage, TenantName};
use keelbox_enclave::admin::Order;
use keelbox_ledger_client::{About, ForceId};
use tokio::time::Instant;

use super::{LEDGER_WENT_BACK, WENT_BACK_ADVICE};
use crate::{Admin, Code, ORDER, Place, QUESTION};

/// As for a write, so that one lost disk loses nothing.
const KEEPERS: usize = 2;

/// A group's newest forcing, as a command began.
pub(crate) struct Epoch {
    force: ForceId,
    asked_at: Instant,
}

impl Admin {
    /// The epoch of `head`, which has just been read.
    pub(crate) async fn epoch_of(&self, head: &Head) -> Result<Epoch> {
        let (name, asked_at) = (&head.descriptor().name, Instant::now());
        let force = self.newest_forcing(name).await?;
        // The ledger may have been exchanged between the two reads.
        if force != ForceId::default() && self.may_have_restarted(name, asked_at) {
            ensure!(
                self.any_head(name).await?.is_some_and(|it| it.fence == head.fence),
                Code::Unavailable
                    .saying(format!("{name} has just changed, so nothing was done; give the order again"))
            );
        }
        Ok(Epoch { force, asked_at })
    }

    /// Fails if the group has been forced since. Its fences may then be of another history, and old orders' work.
    pub(crate) async fn require_same_epoch(&self, name: &TenantName, epoch: &Epoch) -> Result<()> {
        ensure!(
            !self.may_have_restarted(name, epoch.asked_at) || self.newest_forcing(name).await? == epoch.force,
            Code::Unavailable.saying(format!(
                "{LEDGER_WENT_BACK}, so {name} may or may not have been changed; give the order again once it is served"
            ))
        );
        Ok(())
    }

    fn may_have_restarted(&self, name: &TenantName, since: Instant) -> bool {
        self.ledger.linked_for(self.ledger.group_of(name)) <= since.elapsed()
    }

    pub(super) async fn newest_forcing(&self, name: &TenantName) -> Result<ForceId> {
        Ok(self.of_ledger(self.ledger.roll(self.ledger.group_of(name), About::Nothing)).await?.newest)
    }

    /// Returns once `head`'s fence is on as many hosts' disks as a write would be. Other hosts stand in for holders that
    /// are down, since every host is heard after a forcing.
    pub(crate) async fn make_lasting(&self, head: &Head) -> Result<()> {
        let (descriptor, deadline, order) =
            (head.descriptor(), self.deadline(), Order::Remember(head.at_fence()));
        let needed = descriptor.holders().count().min(KEEPERS);
        let mut keepers = BTreeSet::<HostName>::new();
        loop {
            let heard = self.of_ledger(self.ledger.heard_by(self.ledger.group_of(&descriptor.name))).await?;
            let mut places = Vec::from_iter(
                &self.places([head].into_iter(), &[]) | &heard.iter().map(Place::from).collect(),
            );
            let is_stranger = |place: &Place| descriptor.holders().all(|it| *it != place.host);
            places.sort_by_key(is_stranger);
            let holders = places.partition_point(|it| !is_stranger(it));
            let ask = async |(turn, place): (usize, Place)| {
                tokio::time::sleep(QUESTION / 8 * (turn + 1).saturating_sub(holders) as u32).await;
                self.ask(&place, &order, ORDER).await.ok().map(|_| place.host)
            };
            let mut asked = FuturesUnordered::from_iter(places.into_iter().enumerate().map(ask));
            while let Some(keeper) = asked.next().await {
                keepers.extend(keeper);
                if keepers.len() >= needed {
                    return Ok(());
                }
            }
            let setback = format!(
                "the change to {} is in force, but only {} of {needed} hosts have saved it, so a loss of the ledger could undo it",
                descriptor.name,
                keepers.len()
            );
            deadline.retry_after(setback).await?;
        }
    }

    /// The holders that may have writes which the ledger has lost, with no running node able to tell. They do not answer, they
    /// have been silent since before most of the group last started together, and they are enough to have acknowledged a write.
    pub(crate) async fn unheard_holders(&self, head: &Head) -> Result<Vec<HostName>> {
        let descriptor = head.descriptor();
        let heard = self.of_ledger(self.ledger.heard_by(self.ledger.group_of(&descriptor.name))).await?;
        let mut unheard = Vec::from_iter(descriptor.holders().cloned());
        unheard.retain(|host| heard.iter().all(|it| it.host != *host));
        for host in unheard.clone() {
            if self.of_ledger(self.ledger.has_mustered(&descriptor.name, host.clone())).await? {
                unheard.retain(|it| *it != host);
            }
        }
        let mut places = self.places([head].into_iter(), &[]);
        places.retain(|place| unheard.contains(&place.host));
        let answers = self.lost(&places, Some(std::slice::from_ref(&descriptor.name)), QUESTION).await;
        unheard.retain(|host| answers.iter().all(|it| !it.is_whole || it.place.host != *host));
        let are_enough = unheard.len() >= (1 + descriptor.mirrors.len()).min(KEEPERS);
        Ok(if are_enough { unheard } else { Vec::new() })
    }

    /// Before an order that gives data up.
    pub(crate) async fn require_holders_heard(&self, head: &Head) -> Result<()> {
        let mut unheard = self.unheard_holders(head).await?;
        unheard.retain(|host| !self.waived.contains(host) && !self.is_revoked(host));
        let (name, hosts) =
            (&head.descriptor().name, Vec::from_iter(unheard.iter().map(HostName::as_str)).join(","));
        ensure!(
            unheard.is_empty(),
            Code::Unavailable.saying(format!(
                "the ledger's leader has never heard from {hosts}, which may have more of {name} than the ledger knows of. \
                 Start each, or give that up with `--without {hosts}`, or for all tenants with `keelbox host revoke`"
            ))
        );
        Ok(())
    }

    /// Fails unless `next` is proved to follow `earlier`, since another branch's head can look like an order's result. Only
    /// a reinstatement may leave a fence behind.
    pub(crate) async fn require_descent(&self, earlier: &Head, next: &Head) -> Result<()> {
        let mut lineage = Lineage::of(next);
        if next.era() == earlier.era() && lineage.has(&earlier.fence).is_none() {
            lineage =
                Lineage::read(&self.of_ledger(self.ledger.fences(next)).await?.unwrap_or_default(), next);
        }
        let (name, has) = (&next.descriptor().name, lineage.has(&earlier.fence));
        let cause = if has.is_some() { LEDGER_WENT_BACK } else { "the ledger may have gone back" };
        ensure!(
            next.era() > earlier.era() || has == Some(true),
            "{cause}, so {name} may or may not have been changed\n{WENT_BACK_ADVICE}"
        );
        Ok(())
    }
}
