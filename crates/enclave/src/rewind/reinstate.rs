//! The way out when the right ledger is gone for good: one fence, which starts an era at the head that the operator chose.

use bytes::Bytes;
use keelbox_chain::{Descriptor, Head, Label, Lineage, Rotation, Terms, Version, Withdrawals};
use keelbox_ledger_client::Verdict;
use keelbox_seal::{Secret, TenantKey};

use crate::{Env, Error, admin::Reinstatement, checked, unsealable};

impl Env {
    /// Appends the fence, unless the ledger has moved from the head that was expected. Its holders then boot the tenant as after any other.
    pub async fn reinstate(&self, choice: &Reinstatement, asked_by: Option<&Label>) -> Result<(), Error> {
        self.reinstate_without((&Withdrawals::default(), false), choice, asked_by).await
    }

    /// The same, without what other branches of the chain have withdrawn. If it `rekeys`, one has given up the kept head's key.
    pub async fn reinstate_without(
        &self,
        (withdrawals, rekeys): (&Withdrawals, bool),
        Reinstatement { kept, former, expected, rank, gives_up_writes, version, force }: &Reinstatement,
        asked_by: Option<&Label>,
    ) -> Result<(), Error> {
        let head = checked(kept.head().clone())?;
        let name = &head.descriptor().name;
        let tenant_key = self.mirrors.key_of(&head).ok();
        // A head names its own public key, so its signatures prove nothing until that is seen to be the tenant's.
        let mut tenant_key = tenant_key
            .filter(|key| key.signing_key().public_key() == head.descriptor().public_key)
            .ok_or_else(|| Error::Refused(format!("that head of {name} was not made by this fleet")))?;
        let key = tenant_key.signing_key();
        if Lineage::of(&head).spans().rev().zip(kept.spans().rev()).any(|(signed, given)| signed != given) {
            return Err(Error::Refused(format!("that head of {name} names other ancestors")));
        }
        // Going back to a head that the chain has passed is a restore, which takes the tenant's consent.
        if let Some(end) = expected.as_ref().filter(|end| **end != head)
            && !self.mirrors.lacks(end, &head).await
        {
            return Err(Error::Refused(format!("the ledger has not lost that head of {name}")));
        }
        let mut descriptor = head.descriptor().clone();
        withdrawals.apply(&mut descriptor.grants, rank.1);
        descriptor
            .former
            .extend(former.iter().filter(|host| head.descriptor().holders().all(|it| it != *host)).cloned());
        if rekeys {
            self.meet_holders(&head).await?;
            tenant_key = self.rekey(&head, &mut descriptor, rank.1)?;
        }
        descriptor.sealed_secret = match &withdrawals.rotates {
            Some(rotation) if rekeys => self.secret_under(&tenant_key, rotation, &head),
            Some(rotation) => self.sealed_secret_after(rotation, &head)?,
            None => descriptor.sealed_secret,
        };
        // One that is down needs no box: it has the key by the head that made it a holder.
        self.box_for_holders((head.tenant(), &tenant_key), Some(&head), &mut descriptor).await;
        let version = match version {
            Some(version) => {
                Some((*version, self.vouch_for(version, &head, &descriptor, expected.as_ref()).await?))
            }
            None => None,
        };
        let undone_at = if *gives_up_writes {
            self.ledger.head(name).await;
            Some(self.latest_date(name))
        } else {
            None
        };
        let (terms, group) = (Terms { descriptor, undone_at, version }, self.ledger.group_of(name));
        let fence = Head::reinstate_as(terms, expected.as_ref(), kept, *rank, self.machine.random(), &key);
        let fence = self.stamped(fence, Some(&head), asked_by, &key);
        crate::env::require_readable(&fence)?;
        let verdict = match force {
            Some(force) => self.ledger.append_checked(group, fence.clone(), *force).await,
            None => self.ledger.append(group, fence.clone()).await,
        };
        match verdict {
            Verdict::Published => {
                self.mirrors.seen().note_own(&Head { fence: fence.clone(), last: fence.clone() });
                let (era, version) = (rank.0, fence.version().number);
                tracing::warn!(tenant = %name, %era, version, "reinstated in a ledger that had gone back");
                Ok(())
            }
            Verdict::Rejected { why, .. } => Err(Error::try_again(why)),
            Verdict::Forced(_) => {
                Err(Error::try_again("the ledger has been forced since the hosts were asked"))
            }
            _ => Err(Error::try_again("the ledger did not take the fence")),
        }
    }

    /// The newest secret may be under another branch's key, which the reinstatement will lack. So may this host.
    fn secret_under(&self, key: &TenantKey, rotation: &Rotation, head: &Head) -> Bytes {
        let newest = match (rotation, self.mirrors.keys_for_reading(head)) {
            (Rotation::To(sealed), Ok(all)) => self.keys.unseal_secret_with(head.tenant(), &all, sealed).ok(),
            _ => None,
        };
        let secret = newest.unwrap_or_else(|| {
            tracing::warn!(tenant = %head.descriptor().name, "no secret of the tenant works until `tenant rotate-secret` gives one");
            Secret::generate(&self.machine)
        });
        key.seal_secret(&self.machine, head.tenant(), &secret)
    }

    fn sealed_secret_after(&self, rotation: &Rotation, head: &Head) -> Result<Bytes, Error> {
        let Self { keys, machine, .. } = self;
        match rotation {
            Rotation::Fresh => {
                keys.seal_secret(machine, head, &Secret::generate(machine)).map_err(unsealable)
            }
            Rotation::To(sealed) if keys.unseal_secret(head, sealed).is_ok() => Ok(sealed.clone()),
            Rotation::To(_) => {
                Err(Error::Refused(format!("that is no secret of {}", head.descriptor().name)))
            }
        }
    }

    /// Fails unless the holders themselves offer `version` in place of `head`'s, since the administrator may not choose just
    /// any. Returns whether the two are proved to be on one line.
    async fn vouch_for(
        &self,
        version: &Version,
        head: &Head,
        descriptor: &Descriptor,
        in_ledger: Option<&Head>,
    ) -> Result<bool, Error> {
        let name = &descriptor.name;
        // The ledger confirms its newest generation unless it has been forced. What lies beyond a trusted head was never acknowledged.
        let group = self.ledger.group_of(name);
        if in_ledger == Some(head) && self.ledger.confirm(group, head.tenant(), head.generation()).await {
            return Err(Error::Refused(format!("the ledger has lost no anchor of that head of {name}")));
        }
        if self.mirrors.voids(head).await.contains(&version.digest) {
            return Err(Error::try_again(format!("version {} of {name} has failed", version.number)));
        }
        let answers = self.hear_holders(head, descriptor.holders()).await;
        let answers = Vec::from_iter(answers.into_iter().filter_map(|(_, beyond)| beyond.ok()));
        let lines = || answers.iter().flat_map(|beyond| &beyond.lines);
        if let Some(line) = lines().find(|line| line.version == *version) {
            return Ok(lines().any(|part| part.is_unbroken && line.passes(&part.version)));
        }
        let is_lost = in_ledger.is_none_or(|it| it.version() != head.version())
            && answers.iter().all(|it| !it.has_head);
        match answers.iter().filter_map(|beyond| beyond.earlier).max_by_key(|it| it.number) {
            Some(earlier) if is_lost && earlier == *version => Ok(earlier.segment == head.version().segment),
            _ => Err(Error::try_again(format!("no holder of {name} offers version {}", version.number))),
        }
    }
}
