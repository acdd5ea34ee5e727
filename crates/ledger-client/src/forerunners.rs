//! The deleted tenants whose names have been used again, and which no list of heads shows.

use keelbox_chain::{Head, TenantId, TenantName};
use serde::{Deserialize, Serialize};

use crate::{
    Client,
    protocol::{Answer, MAX_PAGE_HEADS, Read},
};

/// What a bill needs of a tenant's head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub name: TenantName,
    pub tenant: TenantId,
    pub quota_bytes: u64,
}

impl From<&Head> for Account {
    fn from(head: &Head) -> Self {
        let descriptor = head.descriptor();
        Self { name: descriptor.name.clone(), tenant: head.tenant(), quota_bytes: descriptor.quota_bytes }
    }
}

impl Client {
    /// From level 9 on. A page of a group's, in the order of their creation, and whether it is the last.
    pub async fn forerunners(&self, group: usize, after: Option<TenantId>) -> (Vec<Account>, bool) {
        let page = self.read(group, Read::Forerunners { after }, |answer| match answer {
            Answer::Accounts(page) => Ok(page),
            other => Err(other),
        });
        let page = page.await;
        let is_last = page.len() < MAX_PAGE_HEADS;
        (page, is_last)
    }
}
