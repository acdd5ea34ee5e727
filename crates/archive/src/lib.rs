//! Keeps every tenant's past in a folder or a bucket. It holds no tenant's key, and no enclave links it.
//!
//! Names are hashed into shards, which share nothing. A shard changes only by the creation of its next manifest, which
//! fails if another writer got there first. So an archiver can be killed, paused or doubled at any moment, and no clock
//! or lease decides who may write or delete. `docs/archive.md` has the format.
//!
//! ```text
//! manifest ─▶ runs of the index ─▶ a tenant's newest page ─▶ older pages
//!                                      ├─ points
//!                                      └─▶ pieces of segments
//! ```

mod archiver;
mod copy;
mod fleet;
/// Public only so that it can be fuzzed.
#[doc(hidden)]
pub mod format;
mod history;
mod location;
mod packs;
mod prune;
mod read;
mod retention;
mod shard;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keelbox_chain::TenantName;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, path::Path};

use crate::format::{Manifest, PackId, Root};
pub use crate::{
    archiver::{Archiver, Round, Settings, Share},
    location::Location,
    prune::Forgotten,
    read::{Found, Summary, Verified},
    retention::Retention,
    shard::Shard,
};

pub const MAX_SHARDS: u32 = 4096;
const ROOT: &str = "keelbox-archive";
/// Requests to the store that one job keeps under way.
const REQUESTS_AT_ONCE: usize = 16;

/// Why an object could not be read or written.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// Trying again will not help.
    #[error("the archive's object {0} {1}")]
    Damage(Path, &'static str),
    #[error("{0}")]
    Store(String),
    #[error("another archiver has written the same part of the archive")]
    Overtaken,
}

impl From<object_store::Error> for Fault {
    fn from(error: object_store::Error) -> Self {
        // The library's text often leaves out the cause, such as a refused connection.
        let error = anyhow::Error::from(error);
        let (text, cause) = (error.to_string(), error.root_cause().to_string());
        let text = if text.contains(&cause) { text } else { format!("{text}: {cause}") };
        Self::Store(text.replace(char::is_control, " "))
    }
}

fn is_damage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Fault::Damage(..)))
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// Where it lies, if that is on this machine.
    folder: Option<Arc<std::path::Path>>,
    shards: u32,
}

impl Archive {
    pub async fn open(location: &Location) -> Result<Self> {
        let opened =
            async { Self::at(location)?.with_root().await?.context("there is no Keelbox archive there") };
        opened.await.with_context(|| format!("cannot read {location}"))
    }

    /// An archive in any store, for tests.
    #[doc(hidden)]
    pub async fn open_in(store: Arc<dyn ObjectStore>) -> Result<Option<Self>> {
        Self { store, folder: None, shards: 0 }.with_root().await
    }

    /// Makes one with this many shards, unless there is one.
    pub async fn open_or_create(location: &Location, shards: u32) -> Result<Self> {
        let opened = async {
            if let Location::Folder(folder) = location {
                std::fs::create_dir_all(folder)?;
            }
            Self { shards, ..Self::at(location)? }.create().await
        };
        opened.await.with_context(|| format!("cannot archive to {location}"))
    }

    fn at(location: &Location) -> Result<Self> {
        let folder =
            if let Location::Folder(folder) = location { Some(folder.as_path().into()) } else { None };
        Ok(Self { store: location.store()?, folder, shards: 0 })
    }

    async fn with_root(&self) -> Result<Option<Self>> {
        let Some(bytes) = self.get(&ROOT.into()).await? else { return Ok(None) };
        let Root { shards } = format::unwrap(&bytes).map_err(|why| Fault::Damage(ROOT.into(), why))?;
        ensure!((1..=MAX_SHARDS).contains(&shards), Fault::Damage(ROOT.into(), format::DAMAGED));
        Ok(Some(Self { shards, ..self.clone() }))
    }

    /// The root comes last, so an archive that has one must have a manifest in every shard.
    async fn create(self) -> Result<Self> {
        let root = |archive: &Self| format::wrap(&Root { shards: archive.shards });
        if self.with_root().await?.is_none() {
            let is_pack =
                |it: object_store::ObjectMeta| async move { it.location.as_ref().contains("/packs/") };
            if !self.store.list(Some(&"shards".into())).try_any(is_pack).await.map_err(Fault::from)? {
                let begin = async |shard| {
                    let manifest = Manifest { shard, is_settled: true, ..Manifest::default() };
                    self.put_new(&manifest.path(), format::wrap(&manifest)).await.map(drop)
                };
                stream::iter(0..self.shards).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, begin).await?;
                self.put_new(&ROOT.into(), root(&self)).await?;
            }
        }
        let archive = self.with_root().await?.ok_or(Fault::Damage(ROOT.into(), format::MISSING))?;
        if archive.put_new(&ROOT.into(), root(&archive)).await? {
            bail!(
                "the store ignores `If-None-Match`, which alone keeps two archivers from harming each other"
            );
        }
        Ok(archive)
    }

    pub fn shards(&self) -> u32 {
        self.shards
    }

    pub fn shard_of(&self, name: &TenantName) -> u32 {
        let [a, b, c, d, ..] = *blake3::hash(name.as_str().as_bytes()).as_bytes();
        u32::from_be_bytes([a, b, c, d]) % self.shards
    }

    /// A root or a manifest, if there is one.
    async fn get(&self, path: &Path) -> Result<Option<Bytes>, Fault> {
        match self.store.get(path).await {
            Ok(found) if found.meta.size > format::MAX_SPAN_BYTES.into() => {
                Err(Fault::Damage(path.clone(), format::DAMAGED))
            }
            Ok(found) => Ok(Some(found.bytes().await?)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// False if there is such an object already.
    async fn put_new(&self, path: &Path, bytes: Bytes) -> Result<bool, Fault> {
        match self.store.put_opts(path, bytes.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// The name and size of each object in a folder.
    async fn list(&self, folder: &Path) -> Result<Vec<(String, u64)>, Fault> {
        let named =
            |it: object_store::ObjectMeta| (it.location.filename().unwrap_or_default().to_owned(), it.size);
        Ok(self.store.list(Some(folder)).map_ok(named).try_collect().await?)
    }

    /// Removes what killed writers have left of packs for manifests up to `number`. The library neither lists nor deletes it.
    async fn remove_unfinished(&self, shard: u32, number: u64) -> std::io::Result<()> {
        let folder = self.folder.as_ref().map(|folder| folder.join(PackId::folder(shard).as_ref()));
        let Some(folder) = folder.filter(|folder| folder.exists()) else { return Ok(()) };
        let mut files = tokio::fs::read_dir(folder).await?;
        while let Some(file) = files.next_entry().await? {
            let pack = file.file_name().to_str().and_then(|name| PackId::parse(name.split_once('#')?.0));
            if pack.is_some_and(|pack| pack.manifest <= number) {
                tokio::fs::remove_file(file.path()).await?;
            }
        }
        Ok(())
    }

    async fn delete(&self, paths: Vec<Path>) -> Result<(), Fault> {
        let mut outcomes = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(outcome) = outcomes.next().await {
            if !matches!(outcome, Err(object_store::Error::NotFound { .. })) {
                outcome?;
            }
        }
        Ok(())
    }
}
