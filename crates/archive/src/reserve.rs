//! Room that is set aside for pruning, which must write before it can delete. It is objects that nothing reads.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use crate::{Archive, Fault};

const FOLDER: &str = "reserve";
/// It is this share of the archive, and at most that many bytes.
const SIZE: (u64, u64) = (16, 1 << 30);
/// It is cut only when it is this many times too large, since archivers estimate the archive from different shards.
const SLACK: u64 = 4;
const PUTS_AT_ONCE: usize = 4;

fn path_of(name: &str) -> Path {
    Path::from(FOLDER).join(name)
}

/// The name and size of each object of a reserve of up to so many bytes. They grow from 128 KiB to 8 MiB.
fn parts(bytes: u64) -> impl Iterator<Item = (String, u64)> {
    (0..).scan(bytes.min(SIZE.1), |left, number: u32| {
        let size = (128 << 10) << (number / 8).min(6);
        *left = left.checked_sub(size)?;
        Some((format!("{number:04}"), size))
    })
}

impl Archive {
    /// Brings the reserve to the size for an archive of so many `bytes`.
    pub(crate) async fn keep_reserve(&self, bytes: u64) -> Result<(), Fault> {
        let stored = BTreeSet::from_iter(self.list(&FOLDER.into()).await?);
        let surplus =
            parts(SIZE.1).skip(parts(bytes / SIZE.0 * SLACK).count()).filter(|it| stored.contains(it));
        let surplus = Vec::from_iter(surplus.map(|(name, _)| path_of(&name)));
        let missing = Vec::from_iter(parts(bytes / SIZE.0).filter(|it| !stored.contains(it)));
        if surplus.is_empty() && missing.is_empty() {
            return Ok(());
        }
        // Its filesystem may have been unmounted.
        self.same_root().await?;
        self.delete(surplus).await?;
        let put = async |(name, size): (String, u64)| {
            // A store may compress, or share equal blocks.
            let mut noise = vec![0; size as usize];
            blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut noise);
            self.put(&path_of(&name), noise.into()).await
        };
        stream::iter(missing).map(Ok).try_for_each_concurrent(PUTS_AT_ONCE, put).await
    }

    /// Gives the bytes that this has freed.
    pub(crate) async fn release_reserve(&self) -> Result<u64, Fault> {
        let stored = BTreeSet::from_iter(self.list(&FOLDER.into()).await?);
        let own = || parts(SIZE.1).filter(|it| stored.contains(it));
        self.delete(own().map(|(name, _)| path_of(&name)).collect()).await?;
        Ok(own().map(|(_, size)| size).sum())
    }

    /// For a small `write` without which no pruning can begin.
    pub(crate) async fn making_room<T>(&self, write: impl AsyncFn() -> Result<T, Fault>) -> Result<T, Fault> {
        match write().await {
            Err(fault) if fault.may_be_for_room() && self.release_reserve().await.is_ok_and(|it| it > 0) => {
                write().await
            }
            outcome => outcome,
        }
    }
}
