//! The table of a host's copies. In a failover each tenant's clients ask for it by name, so that takes no search.

use std::{collections::BTreeMap, ops::RangeBounds, sync::Arc};

use keelbox_chain::{TenantId, TenantName};

use super::copy::Copy;

#[derive(Default)]
pub(super) struct Copies {
    by_id: BTreeMap<TenantId, Arc<Copy>>,
    by_name: BTreeMap<TenantName, Vec<TenantId>>,
}

impl Copies {
    pub fn get(&self, tenant: TenantId) -> Option<Arc<Copy>> {
        self.by_id.get(&tenant).cloned()
    }

    pub fn named(&self, name: &TenantName) -> impl Iterator<Item = &Arc<Copy>> {
        self.by_name.get(name).into_iter().flatten().map(|tenant| &self.by_id[tenant])
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Copy>> {
        self.by_id.values()
    }

    pub fn count(&self) -> usize {
        self.by_id.len()
    }

    pub fn insert(&mut self, copy: Arc<Copy>) {
        if self.by_id.insert(copy.tenant, copy.clone()).is_none() {
            self.by_name.entry(copy.name.clone()).or_default().push(copy.tenant);
        }
    }

    pub fn forget_gone(&mut self, among: impl RangeBounds<TenantId>) {
        for (tenant, copy) in self.by_id.extract_if(among, |_, copy| copy.is_gone()) {
            let namesakes = self.by_name.get_mut(&copy.name).expect("each copy is listed under its name");
            namesakes.retain(|other| *other != tenant);
            if namesakes.is_empty() {
                self.by_name.remove(&copy.name);
            }
        }
    }
}
