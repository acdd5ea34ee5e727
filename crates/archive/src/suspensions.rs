//! Whether a tenant is suspended. Its newest point says so, but only an owner can make a point. So for a tenant that no host
//! serves, an archiver leaves a note: an empty object, whose name has the tenant's id, its generation and its state.

use keelbox_chain::{Head, TenantId};
use object_store::path::Path;

use crate::{Fault, Found, Shard};

const SUSPENDED: &str = "suspended";
const RESUMED: &str = "resumed";

fn folder(tenant: TenantId) -> Path {
    format!("suspensions/{tenant}").into()
}

fn state_of(head: &Head) -> (u64, bool) {
    (head.generation().number, head.descriptor().grants.is_suspended())
}

impl Found {
    /// By the last that the archive knows of `tenant`.
    pub async fn is_suspended(&self, tenant: TenantId) -> Result<bool, Fault> {
        let parse = |(name, _): &(String, u64)| match name.split_once('-')? {
            (generation, state @ (SUSPENDED | RESUMED)) => {
                Some((generation.parse().ok()?, state == SUSPENDED))
            }
            _ => None,
        };
        let notes = self.packs.archive.list(&folder(tenant)).await?;
        let newest = self.points().into_iter().map(|point| &point.head).rfind(|head| head.tenant() == tenant);
        Ok(notes.iter().filter_map(parse).chain(newest.map(state_of)).max().is_some_and(|(_, state)| state))
    }
}

impl Shard {
    /// Whether the archive disagrees with `head` about its tenant's suspension.
    pub(crate) async fn needs_note(&self, head: &Head) -> Result<bool, Fault> {
        match self.find(&head.descriptor().name).await {
            Err(Fault::Damage(..)) => Ok(true),
            found => Ok(found?.is_suspended(head.tenant()).await? != state_of(head).1),
        }
    }

    pub(crate) async fn note_suspension(&self, head: &Head) -> Result<(), Fault> {
        let (generation, is_suspended) = state_of(head);
        let state = if is_suspended { SUSPENDED } else { RESUMED };
        let path = format!("{}/{generation}-{state}", folder(head.tenant()));
        self.packs.archive.put_new(&path.into(), Default::default()).await.map(drop)
    }
}
