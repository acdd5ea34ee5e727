//! Making and opening an archive, and what holds for all of its shards.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;

use crate::{
    Archive, Fault, Location, REQUESTS_AT_ONCE, Retention,
    bucket::Bucket,
    format::{self, Manifest, Root},
};

pub const MAX_SHARDS: u32 = keelbox_ledger_client::MAX_SHARDS;
pub(crate) const ROOT: &str = "keelbox-archive";
/// Random bytes, which tell an archive from another at the same URL, as on two machines. One from 0.7.0 has none.
const SALT: &str = "salt";

/// What a new archive is made with.
pub struct Terms<'a> {
    pub shards: u32,
    /// The certificate of the fleet's authority. An archive takes no other fleet's tenants.
    pub fleet: &'a [u8],
    pub retention: Retention,
}

impl Archive {
    /// A request fails once a bucket has made no headway for `patience`.
    pub async fn open(location: &Location, patience: Duration) -> Result<Self> {
        let opened = async {
            let archive = Self::at(location, patience)?.with_root().await?;
            anyhow::Ok(archive.context("there is no Keelbox archive there")?.salted().await?)
        };
        opened.await.with_context(|| format!("cannot read {location}"))
    }

    /// An archive in any store, for tests.
    #[doc(hidden)]
    pub async fn open_in(store: Arc<dyn ObjectStore>) -> Result<Option<Self>, Fault> {
        Self::unread(store).with_root().await
    }

    /// For writing. It makes an archive unless there is one.
    pub async fn open_or_create(location: &Location, terms: &Terms<'_>, patience: Duration) -> Result<Self> {
        let opened = async {
            if let Location::Folder(folder) = location {
                crate::folder::create(folder)?;
            }
            let archive = Self::at(location, patience)?;
            // One that got its salt later would pass for another, once it was put back to before then.
            if archive.with_root().await?.is_none() && !archive.has_a_pack().await? {
                let salt: [u8; 16] = keelbox_machine::Machine::os().random();
                archive.put_new(&SALT.into(), salt.to_vec().into()).await?;
            }
            anyhow::Ok(archive.create(terms).await?.salted().await?)
        };
        opened.await.with_context(|| format!("cannot archive to {location}"))
    }

    async fn salted(self) -> Result<Self, Fault> {
        let salt = self.get(&SALT.into()).await?.unwrap_or_default();
        Ok(Self {
            location: format::digest(&[&self.location[..], &salt].concat()),
            salt: salt[..].try_into().ok(),
            ..self
        })
    }

    /// One that is missing proves nothing, since the archive may be in the middle of being put back.
    pub(crate) async fn require_same_salt(&self) -> Result<(), Fault> {
        let salt: Option<[u8; 16]> = self.get(&SALT.into()).await?.and_then(|salt| salt[..].try_into().ok());
        if salt.is_none() || salt == self.salt { Ok(()) } else { Err(Fault::Replaced) }
    }

    fn at(location: &Location, patience: Duration) -> Result<Self> {
        let bucket = Bucket::new(patience);
        let unread = Self { location: location.digest(), ..Self::unread(location.store(&bucket)?) };
        Ok(match location {
            Location::Folder(folder) => Self { folder: Some(folder.as_path().into()), ..unread },
            Location::Bucket { .. } => Self { bucket: Some(bucket), ..unread },
        })
    }

    async fn with_root(&self) -> Result<Option<Self>, Fault> {
        let Some(bytes) = self.get(&ROOT.into()).await? else { return Ok(None) };
        match format::unwrap(&bytes) {
            Ok(root @ Root { shards: 1..=MAX_SHARDS, .. }) => Ok(Some(Self { root, ..self.clone() })),
            other => Err(Fault::Damage(ROOT.into(), other.err().unwrap_or(format::DAMAGED))),
        }
    }

    async fn reopen(&self) -> Result<Self, Fault> {
        self.with_root().await?.ok_or(Fault::Damage(ROOT.into(), format::MISSING))
    }

    /// The root comes last, so an archive that has one must have a manifest in every shard.
    pub(crate) async fn create(self, terms: &Terms<'_>) -> Result<Self> {
        let root = Root {
            shards: terms.shards,
            fleet: format::digest(terms.fleet),
            keep_millis: terms.retention.millis(),
        };
        if self.with_root().await?.is_none() && !self.has_a_pack().await? {
            let begin = async |shard| {
                let manifest = Manifest { shard, is_settled: true, ..Manifest::default() };
                self.put_new(&manifest.path(), format::wrap(&manifest)).await.map(drop)
            };
            stream::iter(0..root.shards).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, begin).await?;
            self.put_new(&ROOT.into(), format::wrap(&root)).await?;
        }
        let archive = self.reopen().await?;
        ensure!(archive.root.fleet == root.fleet, "it is the archive of a fleet with another authority.toml");
        if archive
            .making_room(async || archive.put_new(&ROOT.into(), format::wrap(&archive.root)).await)
            .await?
        {
            bail!(
                "the store ignores `If-None-Match`, which alone keeps two archivers from harming each other"
            );
        }
        Ok(archive)
    }

    /// The root as it is now. It fails unless that still has the fleet and the shards with which this was opened.
    pub(crate) async fn same_root(&self) -> Result<Root, Fault> {
        let root = self.reopen().await?.root;
        let is_same = (root.shards, root.fleet) == (self.root.shards, self.root.fleet);
        if is_same { Ok(root) } else { Err(Fault::Replaced) }
    }

    /// As it is now.
    pub async fn retention(&self) -> Result<Retention, Fault> {
        Ok(Retention(Duration::from_millis(self.same_root().await?.keep_millis)))
    }

    /// Every archiver follows it from its next round.
    pub async fn set_retention(&self, retention: Retention) -> Result<(), Fault> {
        let root = Root { keep_millis: retention.millis(), ..self.root };
        self.making_room(async || self.put(&ROOT.into(), format::wrap(&root).into()).await).await
    }
}
