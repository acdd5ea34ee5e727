//! The keys that hosts have been lent, which no fence shows. From level 10 on, the first group hears of each loan before it is made.

use keelbox_chain::{Descriptor, Head, HostName, KeyId, TenantId};
use serde::{Deserialize, Serialize};

use crate::{
    Client, Forbidden,
    protocol::{Answer, FIRST_GROUP, MAX_PAGE_HEADS, Read, Write},
};

/// One of a tenant's keys. It opens the earlier ones too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LentKey {
    tenant: TenantId,
    later_key: Option<KeyId>,
}

impl LentKey {
    pub fn new(tenant: TenantId, descriptor: &Descriptor) -> Self {
        Self { tenant, later_key: descriptor.later_key() }
    }
}

impl From<&Head> for LentKey {
    fn from(head: &Head) -> Self {
        Self::new(head.tenant(), head.descriptor())
    }
}

impl Client {
    /// False if the host is revoked, since its loans may have been listed already.
    pub async fn note_loan(&self, to: HostName, key: LentKey) -> Result<bool, Forbidden> {
        self.mark(FIRST_GROUP, Write::NoteLoan(to, key)).await
    }

    pub async fn lent_to(&self, host: &HostName) -> Vec<LentKey> {
        let mut all = Vec::new();
        loop {
            let read = Read::LentKeys { host: host.clone(), after: all.last().copied() };
            let page = self.read(FIRST_GROUP, read, |answer| match answer {
                Answer::LentKeys(page) => Ok(page),
                other => Err(other),
            });
            let page = page.await;
            let is_last = page.len() < MAX_PAGE_HEADS;
            all.extend(page);
            if is_last {
                return all;
            }
        }
    }
}
