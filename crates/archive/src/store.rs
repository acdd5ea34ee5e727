//! Every request that an archive makes of its folder or bucket.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{
    Error::{AlreadyExists, NotFound},
    ObjectStoreExt, PutMode, PutPayload,
    path::Path,
};

use crate::{
    Archive, Fault, folder,
    format::{self, PackId},
    packs::CUT_SHORT,
};

impl Archive {
    /// Gives up on a bucket that makes no headway with a `request` that moves so many `bytes`.
    async fn patiently<T>(&self, bytes: u64, request: impl Future<Output = T>) -> Result<T, Fault> {
        match &self.bucket {
            Some(bucket) => bucket.patiently(&*self.store, bytes, request).await,
            None => Ok(request.await),
        }
    }

    /// A root or a manifest, if there is one.
    pub(crate) async fn get(&self, path: &Path) -> Result<Option<Bytes>, Fault> {
        match self.patiently(0, self.store.get(path)).await? {
            Ok(found) if found.meta.size > format::MAX_SPAN_BYTES.into() => {
                Err(Fault::Damage(path.clone(), format::DAMAGED))
            }
            Ok(found) => Ok(Some(self.patiently(found.meta.size, found.bytes()).await??)),
            Err(NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) async fn get_range(&self, path: &Path, range: Range<u64>) -> Result<Bytes, Fault> {
        let (len, damage) = (range.end.saturating_sub(range.start), |why| Fault::Damage(path.clone(), why));
        if len == 0 || len > format::MAX_SPAN_BYTES.into() {
            return Err(damage(format::DAMAGED));
        }
        match self.patiently(len, self.store.get_range(path, range.clone())).await? {
            Ok(bytes) => Ok(bytes),
            Err(NotFound { .. }) => Err(damage(format::MISSING)),
            Err(error) => match self.size_of(path).await {
                Ok(Some(size)) if size < range.end => Err(damage(CUT_SHORT)),
                _ => Err(error.into()),
            },
        }
    }

    pub(crate) async fn size_of(&self, path: &Path) -> Result<Option<u64>, Fault> {
        match self.patiently(0, self.store.head(path)).await? {
            Err(NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.size)),
        }
    }

    /// False if there is such an object already.
    pub(crate) async fn put_new(&self, path: &Path, bytes: Bytes) -> Result<bool, Fault> {
        let is_new = self.put_as(PutMode::Create, path, bytes.into()).await?;
        // A conflict may be with a request that has failed since, or with an object that has been deleted.
        if is_new || self.size_of(path).await?.is_some() { Ok(is_new) } else { Err(Fault::Overtaken) }
    }

    pub(crate) async fn put(&self, path: &Path, payload: PutPayload) -> Result<(), Fault> {
        match self.put_as(PutMode::Overwrite, path, payload).await? {
            true => Ok(()),
            false => Err(Fault::Store(format!(
                "the store was busy with {path}, and has not written it; try again"
            ))),
        }
    }

    /// False if the store answers with any conflict, which the library calls `AlreadyExists`.
    async fn put_as(&self, mode: PutMode, path: &Path, payload: PutPayload) -> Result<bool, Fault> {
        let bytes = payload.content_length() as u64;
        let outcome = self.patiently(bytes, self.store.put_opts(path, payload, mode.into())).await?;
        if let Some(root) = &self.folder {
            folder::hand_over(root.clone(), path.to_string()).await;
        }
        match outcome {
            Ok(_) => Ok(true),
            Err(AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(match error.into() {
                Fault::Store(text) => Fault::Unwritten(text),
                denied => denied,
            }),
        }
    }

    /// The name and size of each object in a folder.
    pub(crate) async fn list(&self, folder: &Path) -> Result<Vec<(String, u64)>, Fault> {
        if let Some(root) = &self.folder {
            return folder::list(root.join(folder.as_ref())).await;
        }
        let (mut objects, mut listed) = (self.store.list(Some(folder)), Vec::new());
        while let Some(it) = self.patiently(0, objects.try_next()).await?? {
            listed.push((it.location.filename().unwrap_or_default().to_owned(), it.size));
        }
        Ok(listed)
    }

    /// In any shard.
    pub(crate) async fn has_a_pack(&self) -> Result<bool, Fault> {
        let mut objects = self.store.list(Some(&"shards".into()));
        while let Some(it) = self.patiently(0, objects.try_next()).await?? {
            if it.location.as_ref().contains("/packs/") {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Deletes these packs for good, and what killed writers have left of those for manifests up to `number`.
    pub(crate) async fn delete_packs(
        &self,
        shard: u32,
        packs: Vec<PackId>,
        number: u64,
    ) -> Result<(), Fault> {
        self.delete(packs.into_iter().map(|pack| pack.path(shard)).collect()).await?;
        let Some(root) = &self.folder else { return Ok(()) };
        folder::sweep(root.join(PackId::folder(shard).as_ref()), number).await
    }

    pub(crate) async fn delete(&self, paths: Vec<Path>) -> Result<(), Fault> {
        let bytes = paths.iter().map(|path| path.as_ref().len() as u64).sum();
        let mut outcomes = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(outcome) = self.patiently(bytes, outcomes.next()).await? {
            if !matches!(outcome, Err(NotFound { .. })) {
                outcome?;
            }
        }
        Ok(())
    }
}
