//! The fleet's signed decrees about its administrators, so that a fleet which replaces it can tell whom it had revoked.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use keelbox_seal::Decree;
use object_store::path::Path;

use crate::{Archive, Fault, REQUESTS_AT_ONCE, format};

const DECREES: &str = "administrators";

impl Archive {
    pub(crate) async fn add_decrees(&self, decrees: Vec<Decree>) -> Result<(), Fault> {
        let stored = if decrees.is_empty() { BTreeSet::new() } else { self.decree_paths().await? };
        for decree in decrees {
            let path = Path::from(format!("{DECREES}/{}", decree.id()));
            if !stored.contains(&path) {
                self.put_new(&path, format::wrap(&decree)).await?;
            }
        }
        Ok(())
    }

    /// In any order. Their signatures are not checked.
    pub async fn decrees(&self) -> Result<Vec<Decree>, Fault> {
        let read = async |path: Path| {
            let bytes = self.get(&path).await?.ok_or(format::MISSING);
            bytes.and_then(|bytes| format::unwrap::<Decree>(&bytes)).map_err(|why| Fault::Damage(path, why))
        };
        stream::iter(self.decree_paths().await?)
            .map(read)
            .buffer_unordered(REQUESTS_AT_ONCE)
            .try_collect()
            .await
    }

    async fn decree_paths(&self) -> Result<BTreeSet<Path>, Fault> {
        Ok(self
            .list(&DECREES.into())
            .await?
            .iter()
            .map(|(name, _)| format!("{DECREES}/{name}").into())
            .collect())
    }
}
