//! Having one change of a tenant fenced: at most once, and never over a later order.
//!
//! A try names the generation that it follows, so any other fence voids it. Before the next try, every fence since is read.
//! The first that settles the change's matter ends the order, whether it is the order's own or a rival's. Other fences, such as
//! a failover's, only cost a try. So does a rival's rotation.

use anyhow::{Result, bail, ensure};
use keelbox_chain::Head;
use keelbox_enclave::{
    Error,
    admin::{Change, Order, Outcome},
};

use crate::{Admin, Code, Coded, Failure, ORDER, Place, caller, last_point::Vigil, named::name_reused};

/// The tenant on either side of one fence.
pub(crate) struct Step {
    pub before: Head,
    pub after: Head,
}

impl Step {
    /// Whether this fence may be the work of `change`, or of an order that contradicts it.
    fn settles(&self, change: &Change) -> bool {
        let (old, new) = (self.before.descriptor(), self.after.descriptor());
        // An order for what is already so leaves such a fence, which does not say what was ordered.
        let reaffirms = self.after.fence.asked_by().is_some() && old == new;
        match change {
            _ if self.after.is_deleted() => true,
            Change::Delete | Change::DeleteAt(_) => false,
            // A reinstatement can change the secret too, to one that is already out.
            Change::NewSecret => {
                old.sealed_secret != new.sealed_secret && self.before.era() == self.after.era()
            }
            Change::Rekey => old.later_key() != new.later_key(),
            Change::Quota { .. } => old.quota_bytes != new.quota_bytes || reaffirms,
            Change::Limits(change) => change.concerns(old.grants.limits, new.grants.limits) || reaffirms,
            // Every suspension names its own generation, so only a resumption can leave things as they are.
            Change::Suspend | Change::Resume => {
                old.grants.suspended_since != new.grants.suspended_since
                    || reaffirms && !old.grants.is_suspended()
            }
            Change::AddCredential { label, .. } | Change::RevokeCredential(label) => {
                let held = old.grants.credential(label);
                held != new.grants.credential(label) || reaffirms && held.is_none()
            }
        }
    }
}

/// For an order whose matter a rival has settled otherwise.
pub(crate) fn overtaken(head: &Head) -> Coded {
    let name = &head.descriptor().name;
    Code::Unavailable.saying(format!(
        "another order for {name} overtook this one, which had no effect; give it again if it is still wanted"
    ))
}

impl Admin {
    /// Has `change` fenced, by the owner if it will and else from outside. Returns the first step after `head` that settles it.
    pub(crate) async fn amend(&self, head: Head, change: Change) -> Result<Step> {
        self.amend_after(None, head, change).await
    }

    /// Each try first waits for the `vigil`.
    pub(crate) async fn amend_after(
        &self,
        mut vigil: Option<Vigil<'_>>,
        mut head: Head,
        mut change: Change,
    ) -> Result<Step> {
        let (deadline, name, mut from_outside) = (self.deadline(), head.descriptor().name.clone(), false);
        // No forcing makes a tombstone mean less.
        let is_deletion = matches!(change, Change::Delete | Change::DeleteAt(_));
        let epoch = if is_deletion { None } else { Some(self.epoch_of(&head).await?) };
        loop {
            if let Some(vigil) = &mut vigil {
                vigil.await_last_point(&mut head).await?;
                change = vigil.deletion();
            }
            caller::require_present()?;
            let outcome = self.try_amending(&head, &change, from_outside).await?;
            let next = self.head_after(&head).await?;
            if let Some(epoch) = &epoch {
                self.require_same_epoch(&name, epoch).await?;
            }
            let steps = match change {
                // A fence names no request, so only a host's word makes it this rotation's. One more does no harm.
                Change::NewSecret if !next.is_deleted() && outcome.is_err() => Vec::new(),
                Change::NewSecret if !next.is_deleted() => {
                    self.steps_between(&head, &next).await.into_iter().flatten().take(1).collect()
                }
                // No later order brings a tenant back, so the newest head tells all.
                Change::NewSecret | Change::Delete | Change::DeleteAt(_) => {
                    vec![Step { before: head.clone(), after: next.clone() }]
                }
                _ => self.steps_between(&head, &next).await?,
            };
            if let Some(step) = steps.into_iter().find(|step| step.settles(&change)) {
                ensure!(
                    is_deletion || !step.after.is_deleted(),
                    Code::NoSuchTenant.saying(format!("the tenant {name} has been deleted"))
                );
                // A quota or a limit that is undone loses nothing and lets nobody in, so it need not wait for hosts that are down.
                if !matches!(change, Change::Quota { .. } | Change::Limits(_)) {
                    self.make_lasting(&next).await?;
                }
                return Ok(step);
            }
            if let (Change::Rekey, Err(error)) = (&change, &outcome)
                && let Some(Failure::Declined(_, Error::Refused(cause))) = error.downcast_ref()
            {
                bail!(Code::Refused.saying(format!("the key of {name} is unchanged: {cause}")));
            }
            // A newer generation shows an owner at work, which gets the next try. But a rotation needs its reply too.
            let lacks_reply =
                matches!(change, Change::NewSecret) && outcome.as_ref().is_err_and(leaves_doubt);
            (from_outside, head) = (next.generation() == head.generation() || lacks_reply, next);
            // No write waits for a new key, so it is not worth barring an owner.
            from_outside &= !matches!(change, Change::Rekey);
            deadline
                .retry_after(outcome.err().map_or("the head has moved".into(), |e| e.to_string()))
                .await?;
        }
    }

    /// The outer error ends the order, and the inner only this try.
    async fn try_amending(
        &self,
        head: &Head,
        change: &Change,
        from_outside: bool,
    ) -> Result<Result<Outcome>> {
        let (name, owner) = (&head.descriptor().name, Place::from(&head.descriptor().owner));
        let order = Order::Amend {
            name: name.clone(),
            generation: head.generation(),
            change: change.clone(),
            from_outside,
        };
        if !from_outside {
            return Ok(self.order(&owner, order, ORDER).await.map_err(Into::into));
        }
        if matches!(change, Change::Delete | Change::DeleteAt(_)) {
            self.require_holders_heard(head).await?;
        }
        self.require_undisputed(head).await?;
        let outcome = self.order_with_key(head, order).await;
        // An idle owner would not learn of the fence until its next request.
        let _ = self.notify(&owner, name).await;
        Ok(outcome)
    }

    /// The newest head of the very same tenant.
    async fn head_after(&self, head: &Head) -> Result<Head> {
        let name = &head.descriptor().name;
        let next = loop {
            match self.any_head(name).await? {
                Some(next) if next.tenant() == head.tenant() => break next,
                other => ensure!(!self.may_deny(name, other.as_ref()).await?, name_reused(name)),
            }
        };
        self.require_descent(head, &next).await?;
        Ok(next)
    }

    /// One step for each fence, oldest first. It fails if any is missing, or a reinstatement has put another history in place.
    async fn steps_between(&self, first: &Head, last: &Head) -> Result<Vec<Step>> {
        let name = &first.descriptor().name;
        let in_doubt = |cause| {
            Code::Unavailable.saying(format!("{name} may or may not have been changed, since {cause}"))
        };
        if first.generation() == last.generation() {
            return Ok(Vec::new());
        }
        ensure!(first.era() == last.era(), in_doubt("it was reinstated meanwhile"));
        let (between, mut heads) =
            (first.generation().number + 1..last.generation().number, vec![first.clone()]);
        if !between.is_empty() {
            let fences = self.of_ledger(self.ledger.fences(last)).await?.unwrap_or_default();
            let fences = fences.into_iter().filter(|it| between.contains(&it.generation().number));
            heads.extend(fences.map(|fence| Head { last: fence.clone(), fence }));
            ensure!(heads.len() - 1 == between.count(), in_doubt("its latest changes cannot be read"));
        }
        heads.push(last.clone());
        Ok(heads.windows(2).map(|pair| Step { before: pair[0].clone(), after: pair[1].clone() }).collect())
    }
}

/// Whether a try that failed so may have made its fence.
fn leaves_doubt(error: &anyhow::Error) -> bool {
    !matches!(error.downcast_ref(), Some(Failure::Declined(_, cause)) if !matches!(cause, Error::Unknown(_)))
}
