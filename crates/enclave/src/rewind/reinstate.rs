//! The way out when the right ledger is gone for good: one fence, which starts an era at the head that the operator chose.

use keelbox_chain::Head;
use keelbox_ledger_client::Verdict;

use crate::{Env, Error, admin::Reinstatement, checked};

impl Env {
    /// Appends the fence, unless the ledger has moved from the head that was expected. Its holders then boot the tenant as after any other.
    pub async fn reinstate(
        &self,
        Reinstatement { kept, expected, rank }: &Reinstatement,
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
        let fence = Head::reinstate(expected.as_ref(), kept, *rank, self.machine.random(), &key);
        match self.ledger.append(self.layout.group_of(name), fence).await {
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
