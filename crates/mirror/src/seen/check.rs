//! Checking the heads that were seen against the ledger.
//!
//! A head is lost if it was known before a linearizable read began, and the answer does not descend from it. An honest
//! ledger never gives such an answer. A lost head of the ledger's era or a later one refuses its tenant. One of an earlier
//! era is only reported, since an operator has chosen another.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use keelbox_chain::{Head, HostName, Lineage, Record, TenantName};
use keelbox_ledger_client::HistoryError;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Branches, Seen};
use crate::{Mirrors, host::Host};

const CHECKS_AT_ONCE: usize = 256;
/// The least time between two checks of a whole group, however its links flap.
const GROUP_REST: Duration = Duration::from_secs(1);
/// The most, so that a host follows even a tenant that has left it before the fences in between expire.
const GROUP_GAP: Duration = Duration::from_secs(600);

/// A head that was published, and that the ledger lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    pub head: Head,
    /// The ledger's head of the same tenant, if it knows the tenant.
    pub in_ledger: Option<Head>,
    /// False once the ledger's head is of a later era.
    pub refuses: bool,
}

/// A fresh read of one name.
pub struct Reading {
    pub head: Option<Head>,
    /// Of any tenant that has had the name.
    pub lost: Vec<Lost>,
}

/// How the ledger's head of a tenant stands to one that was seen.
pub(crate) struct Descent {
    lineage: Lineage,
    pub lacks: bool,
}

/// What was known of a name before a read began.
struct Check {
    name: TenantName,
    number: u64,
    tenants: Vec<Branches>,
}

impl Seen {
    fn begin_check(&self, name: &TenantName) -> Check {
        let mut table = self.table.lock();
        table.checks_begun += 1;
        let tenants = table.names.get(name).into_iter().flat_map(|named| named.tenants.values()).cloned();
        Check { name: name.clone(), number: table.checks_begun, tenants: tenants.collect() }
    }

    /// For each name in order, the fence that the ledger is likeliest to list for `host`.
    fn fences_naming(&self, host: &HostName) -> Vec<Record> {
        let table = self.table.lock();
        let newest = table.names.values().filter_map(|named| {
            named.branches().map(Lineage::head).max_by_key(|head| (!head.is_deleted(), head.rank()))
        });
        let names_it =
            |head: &&Head| head.descriptor().holders().chain(&head.descriptor().former).any(|it| it == host);
        newest.filter(names_it).map(|head| head.fence.clone()).collect()
    }

    /// Takes the ledger's word that `end` has dealt with `seen`.
    fn settle(&self, seen: &Head, end: &Lineage) {
        let mut table = self.table.lock();
        if seen.generation() != end.head().generation() {
            table.merge(end.at_fence());
            table.drop_branch(seen);
            self.changed.notify_one();
        }
    }

    /// Records what a check has found, unless one that began later has ended.
    fn end_check(&self, Check { name, number, .. }: Check, mut lost: Vec<Lost>) {
        let table = &mut *self.table.lock();
        let Some(named) = table.names.get_mut(&name).filter(|named| named.checked < number) else { return };
        named.checked = number;
        // The operator may have discarded one meanwhile.
        lost.retain(|lost| {
            let known = table.branches(&name, lost.head.tenant());
            known.iter().any(|branch| branch.has(&lost.head.last) != Some(false))
        });
        let before = table.lost.remove(&name).unwrap_or_default();
        let was_refused =
            |now: &Lost| before.iter().any(|it| it.refuses && it.head.tenant() == now.head.tenant());
        if lost.iter().any(|lost| lost.refuses && !was_refused(lost)) {
            table.disputed.insert(name.clone());
            self.disputed.notify_one();
        }
        if !lost.is_empty() {
            table.lost.insert(name, lost);
        }
    }
}

impl Mirrors {
    /// Checks every head that was seen of a group's tenants, which brings [`Known::lost`](super::Known::lost) up to date for those.
    pub async fn check_group(&self, group: usize) {
        self.host.check_group(group).await;
    }

    /// Passes on the heads of a group that name this host, as they come. They are not checked.
    pub async fn visit_heads(&self, group: usize, visit: impl FnMut(Head)) {
        self.host.visit_heads(group, visit).await;
    }
}

impl Host {
    /// Reads a name's head, and checks the heads that were seen under that name.
    pub async fn read_head(&self, name: &TenantName) -> Reading {
        let check = self.heads.seen.begin_check(name);
        let head = self.read_checked(&check).await;
        self.judge(check, head).await
    }

    async fn read_checked(&self, check: &Check) -> Option<Head> {
        let heads = check.tenants.iter().flat_map(|branches| branches.iter()).map(Lineage::head);
        self.ledger.head_knowing(&check.name, heads.map(|head| head.fence.clone()).collect()).await
    }

    async fn visit_heads(&self, group: usize, visit: impl FnMut(Head)) {
        let mut known = self.heads.seen.fences_naming(&self.me.host);
        known.retain(|it| it.fence().is_some_and(|it| self.ledger.group_of(&it.descriptor.name) == group));
        self.ledger.visit_heads_of(group, &self.me.host, &known, visit).await;
    }

    async fn judge(&self, check: Check, head: Option<Head>) -> Reading {
        let mut lost = Vec::new();
        for known in &check.tenants {
            for branch in known.iter() {
                let seen = branch.head();
                let in_ledger = match &head {
                    Some(head) if head.tenant() == seen.tenant() => Some(head.clone()),
                    // The ledger has deleted that tenant or never knew it, and either is as it should be.
                    _ if seen.is_deleted() => continue,
                    Some(_) => self.ledger.head_of(&check.name, seen.tenant()).await,
                    None => None,
                };
                let refuses = match &in_ledger {
                    None => true,
                    Some(end) => {
                        let Descent { lineage, lacks } = self.descent(end, seen, known).await;
                        let is_earlier = seen.era() < end.era();
                        if !lacks
                            || (is_earlier && lineage.covers(branch))
                            || self.was_settled_before_eras(end, seen).await
                        {
                            self.heads.seen.settle(seen, &lineage);
                            continue;
                        }
                        !is_earlier
                    }
                };
                lost.push(Lost { head: seen.clone(), in_ledger, refuses });
            }
        }
        self.heads.seen.end_check(check, lost.clone());
        Reading { head, lost }
    }

    /// Sets `seen` against `end`, the ledger's head of its tenant. It reads the ledger's history if what is `known` does not
    /// reach so far, and then asks the other holders.
    pub(crate) async fn descent(&self, end: &Head, seen: &Head, known: &[Lineage]) -> Descent {
        let mut lineage = Lineage::of(end);
        known.iter().for_each(|branch| lineage.learn_from(branch));
        let needs_fences = lineage.has(&seen.last).is_none();
        let fences =
            if needs_fences && !end.is_deleted() { self.fences(end).await } else { Some(Vec::new()) };
        lineage.learn_from(&Lineage::read(fences.iter().flatten(), end));
        if lineage.has(&seen.last).is_none() && !end.is_deleted() {
            self.borrow_lineages(end).await.iter().chain(known).for_each(|it| lineage.learn_from(it));
        }
        // With no proof either way, the fences since have outlived their retention, which an honest ledger's do.
        // Fences that are only missing excuse nothing, and nor do those of a group that is known to have gone back.
        let has = match lineage.has(&seen.last) {
            Some(has) => has,
            None if end.is_deleted() || fences.is_none() || seen.era() > end.era() => false,
            None => {
                self.borrow_memos(|_| true).await;
                !self.ledger.has_gone_back(self.ledger.group_of(&end.descriptor().name)).await
            }
        };
        Descent { lineage, lacks: !has && !end.is_deleted() }
    }

    /// `None` if they cannot be read.
    pub(super) async fn fences(&self, end: &Head) -> Option<Vec<Record>> {
        loop {
            match self.ledger.fences(end).await {
                Err(HistoryError::Expired) => continue,
                fences => return fences.ok(),
            }
        }
    }

    /// Checks every head that was seen of a group's tenants. One read covers those that the ledger gives this host.
    pub async fn check_group(&self, group: usize) {
        let (seen, mut names) = (&self.heads.seen, self.heads.seen.at_least().names());
        names.retain(|name| self.ledger.group_of(name) == group);
        if names.is_empty() {
            return;
        }
        let checks: Vec<_> = names.iter().map(|name| seen.begin_check(name)).collect();
        let mut held = BTreeMap::new();
        self.visit_heads(group, |head| drop(held.insert(head.descriptor().name.clone(), head))).await;
        let judge = |check: Check| {
            let head = held.get(&check.name).cloned();
            async move {
                let head = if head.is_some() { head } else { self.read_checked(&check).await };
                self.judge(check, head).await;
            }
        };
        stream::iter(checks).for_each_concurrent(CHECKS_AT_ONCE, judge).await;
    }

    /// Checks a group's heads at the start and whenever one of its replicas may have started again, since an idle
    /// tenant reads none.
    pub async fn watch_for_rewinds(self: Arc<Self>) {
        let watch = async |group| {
            let mut relinked = self.ledger.relinked(group);
            loop {
                relinked.mark_unchanged();
                // A check that waits for history which the ledger no longer has must not hold up the next.
                let checked = async {
                    self.check_group(group).await;
                    // Asking would dial every group at a start. Its first link brings this round again.
                    if self.ledger.attends(group) && self.ledger.has_gone_back(group).await {
                        tracing::warn!(group, "the ledger's group lacks entries that it once had");
                    }
                    sleep(self.machine.jitter(GROUP_GAP)).await;
                };
                let outdated = async {
                    sleep(GROUP_REST).await;
                    relinked.changed().await.ok()
                };
                tokio::select! {
                    biased;
                    () = checked => {}
                    _ = outdated => {}
                }
            }
        };
        join_all((0..self.ledger.groups()).map(watch)).await;
    }

    /// Checks each name as it comes into doubt.
    pub async fn settle_doubts(self: Arc<Self>) {
        loop {
            self.heads.seen.doubted.notified().await;
            for name in std::mem::take(&mut self.heads.seen.table.lock().doubted) {
                let host = self.clone();
                self.spawn(async move { drop(timeout(GROUP_GAP, host.read_head(&name)).await) });
            }
        }
    }
}
