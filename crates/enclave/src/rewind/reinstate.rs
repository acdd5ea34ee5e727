//! The way out when the right ledger is gone for good: one fence, which starts an era at the head that the operator chose.

use keelbox_chain::{Head, Lineage};
use keelbox_ledger_client::Verdict;

use crate::{Env, Error, admin::Reinstatement, checked};

impl Env {
    /// Appends the fence, unless the ledger has moved from the head that was expected. Its holders then boot the tenant as after any other.
    pub async fn reinstate(
        &self,
        Reinstatement { kept, former, expected, rank, gives_up_writes }: &Reinstatement,
    ) -> Result<(), Error> {
        let head = checked(kept.head().clone())?;
        let name = &head.descriptor().name;
        let key = self
            .keys
            .unseal_key(head.tenant(), &head.descriptor().sealed_key)
            .ok()
            .map(|key| key.signing_key());
        // A head names its own public key, so its signatures prove nothing until that is seen to be the tenant's.
        let key = key
            .filter(|key| key.public_key() == head.descriptor().public_key)
            .ok_or_else(|| Error::Refused(format!("that head of {name} was not made by this fleet")))?;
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
        descriptor
            .former
            .extend(former.iter().filter(|host| head.descriptor().holders().all(|it| it != *host)).cloned());
        let undone_at = if *gives_up_writes {
            self.ledger.head(name).await;
            Some(self.latest_date(name))
        } else {
            None
        };
        let fence = Head::reinstate_as(
            descriptor,
            expected.as_ref(),
            kept,
            *rank,
            undone_at,
            self.machine.random(),
            &key,
        );
        match self.append_fence(&self.stamped(fence, &key), None).await {
            Verdict::Published => {
                let (era, version) = (rank.0, head.version().number);
                tracing::warn!(tenant = %name, %era, version, "reinstated in a ledger that had gone back");
                Ok(())
            }
            Verdict::Rejected { why, .. } => Err(Error::try_again(why)),
            _ => Err(Error::try_again("the ledger did not take the fence")),
        }
    }
}
