//! What only a fleet at level 8 needs. Its ledger judges no landmarks, so each host works a rewind out alone.

mod missing;
mod roll_call;

use std::{sync::Arc, time::Duration};

use keelbox_chain::{FenceKind, Head, TenantName};
use keelbox_machine::level::Level;
use keelbox_wire::Services;
use tokio::time::{sleep, timeout};

pub(crate) use self::missing::Reports;
pub(super) use self::missing::SERVICE as MISSING_SERVICE;
use super::{names, stamps::HOLDER_DEADLINE};
use crate::{Env, Error, Tenant, ledger_out_of_reach, lifecycle::Order, phase::Phase};

/// How long an owner goes on for the sake of its next anchor, before it refuses a chain that such an anchor would repair.
const REPAIR_PATIENCE: Duration = Duration::from_secs(1);

pub(super) fn start(env: &Arc<Env>, services: &mut Services) {
    missing::register(env, services);
    env.succession.spawn(roll_call::keep_calling(env.clone()));
    env.succession.spawn(missing::follow_up(env.clone()));
}

/// Puts a disputed tenant's refusal off if its next anchor may repair its chain, and returns whether it has.
pub(super) fn awaits_repair(tenant: &Tenant) -> bool {
    let (tenant, env) = (tenant.clone(), &tenant.0.env);
    if !env.is_at_level_8() || !can_repair(&tenant) {
        return false;
    }
    env.ledger.note_rewind(env.ledger.group_of(&tenant.0.name));
    tokio::spawn(async move {
        sleep(REPAIR_PATIENCE).await;
        drop(tenant.0.env.read_head(&tenant.0.name).await);
        tenant.order(Order::Recheck);
    });
    true
}

/// Whether the ledger has lost only anchors of the generation that is being served. That has all their writes, and its
/// next anchor stands for them.
fn can_repair(tenant: &Tenant) -> bool {
    let entry = &tenant.0;
    let Phase::Serving(serving) = entry.phase.borrow().clone() else { return false };
    let is_ours = |head: &Head| head.generation() == serving.generation;
    let mut lost = entry.env.mirrors.seen().lost_named(&entry.name).into_iter().filter(|lost| lost.refuses);
    lost.all(|lost| is_ours(&lost.head) && lost.in_ledger.as_ref().is_some_and(is_ours))
}

impl Env {
    pub(crate) fn is_at_level_8(&self) -> bool {
        !self.machine.levels.allow(Level::NINE)
    }

    /// Fails if a host keeps a lost tenant of that name, or has been silent since its group was found to have gone back.
    pub(super) async fn require_roll_called(&self, name: &TenantName) -> Result<(), Error> {
        self.require_not_missing(name).await?;
        let unheard = self.unheard_since_rewind(name).await?;
        // Those that were called may have reported it.
        self.require_not_missing(name).await?;
        unheard.first().map_or(Ok(()), |host| Err(names::may_keep(host)))
    }

    /// Checks the chain as if it had been forced, if its group is known to have gone back and the stamps that were read may
    /// not be all.
    pub(super) async fn require_all_heard_after_a_rewind(
        &self,
        head: &Head,
        are_all: bool,
    ) -> Result<(), Error> {
        let name = &head.descriptor().name;
        if are_all && !self.may_have_a_silent_stand_in(head).await? || !self.knows_of_a_rewind(name).await? {
            return Ok(());
        }
        let doubted = timeout(self.limits.boot_wait, self.ledger.doubt(head)).await;
        doubted.map_err(|_| ledger_out_of_reach())?.map_err(Error::try_again)?;
        self.require_nothing_beyond(&self.head(name).await?).await
    }

    async fn knows_of_a_rewind(&self, name: &TenantName) -> Result<bool, Error> {
        let rewound = self.ledger.has_gone_back(self.ledger.group_of(name));
        timeout(self.limits.boot_wait, rewound).await.map_err(|_| ledger_out_of_reach())
    }

    /// While an only holder is down, any other host saves a suspension or a new secret in its place. So after a rewind all are asked.
    async fn may_have_a_silent_stand_in(&self, head: &Head) -> Result<bool, Error> {
        if head.descriptor().holders().any(|it| *it != self.me.host) {
            return Ok(false);
        }
        let name = &head.descriptor().name;
        let is_any_silent = !self.unheard_since_rewind(name).await?.is_empty();
        if self.ledger.lost_milestones(self.ledger.group_of(name)).is_empty()
            || self.are_rewinds_settled(head).await?
        {
            return Ok(false);
        }
        self.require_none_seen(head).await.map(|()| is_any_silent)
    }

    /// For an owner that boots again after its generation has failed. It knows all that it has acknowledged, so it needs no
    /// mirror. But a commit that it cut off now would pass for a lost write later, when the chain has moved on.
    pub(crate) async fn require_no_stamp_in_doubt(&self, head: &Head) -> Result<(), Error> {
        if head.is_deleted() || !self.knows_of_a_rewind(&head.descriptor().name).await? {
            return Ok(());
        }
        let mirrors = Vec::from_iter(&head.descriptor().mirrors);
        let (stamps, _) = self.stamps_of(head, &mirrors, HOLDER_DEADLINE).await?;
        self.require_not_behind(head, stamps).await
    }

    /// Whether no rewind that this host knows of has left anything of `head`'s tenant in doubt. A bad block or a dead host
    /// outlasts a reinstatement, and must not have that doubted too.
    pub(super) async fn are_rewinds_settled(&self, head: &Head) -> Result<bool, Error> {
        self.knows_of_a_rewind(&head.descriptor().name).await?;
        let kind = head.last.fence().map(|it| it.kind);
        let is_new = kind == Some(FenceKind::Create) && head.descriptor().owner.run == self.me.run;
        if is_new || matches!(kind, Some(FenceKind::Reinstate { .. })) {
            self.mirrors.settle_rewinds(head);
        }
        Ok(self.mirrors.has_settled_rewinds(head))
    }
}
