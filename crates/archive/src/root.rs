//! Making and opening an archive, and what holds for all of its shards.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use keelbox_ledger_client::{ArchiveId, ArchiveIdentity};
use keelbox_machine::Machine;
use object_store::ObjectStore;

use crate::{
    Archive, Fault, Location, REQUESTS_AT_ONCE, Retention,
    bucket::Bucket,
    format::{self, Manifest, Root},
};

pub const MAX_SHARDS: u32 = keelbox_ledger_client::MAX_SHARDS;
pub(crate) const ROOT: &str = "keelbox-archive";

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
            archive.context("there is no Keelbox archive there")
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
            let location = location.clone();
            let reach = move || {
                if let Location::Folder(folder) = &location {
                    crate::folder::create(folder)?;
                }
                Self::at(&location, patience)
            };
            let archive = Machine::os().blocking(reach).await?;
            archive.create(terms, Machine::os().random()).await
        };
        opened.await.with_context(|| format!("cannot archive to {location}"))
    }

    async fn is_blank(&self) -> Result<bool, Fault> {
        Ok(self.with_root().await?.is_none() && !self.has_a_pack().await?)
    }

    fn at(location: &Location, patience: Duration) -> Result<Self> {
        let bucket = Bucket::new(patience);
        let unread = Self { url: location.canonical().into(), ..Self::unread(location.store(&bucket)?) };
        Ok(match location {
            Location::Folder(folder) => Self { folder: Some(folder.as_path().into()), ..unread },
            Location::Bucket { .. } => Self { bucket: Some(bucket), ..unread },
        })
    }

    async fn with_root(&self) -> Result<Option<Self>, Fault> {
        let Some(bytes) = self.get(&ROOT.into()).await? else { return Ok(None) };
        match Root::unwrap(&bytes) {
            Ok((root @ Root { shards: 1..=MAX_SHARDS, .. }, identity)) => {
                Ok(Some(Self { root, identity, ..self.clone() }))
            }
            other => Err(Fault::Damage(ROOT.into(), other.err().unwrap_or(format::DAMAGED))),
        }
    }

    async fn reopen(&self) -> Result<Self, Fault> {
        self.with_root().await?.ok_or(Fault::Damage(ROOT.into(), format::MISSING))
    }

    /// The root comes last, so an archive that has one must have a manifest in every shard.
    pub(crate) async fn create(self, terms: &Terms<'_>, id: ArchiveId) -> Result<Self> {
        let root = Root {
            shards: terms.shards,
            fleet: format::digest(terms.fleet),
            keep_millis: terms.retention.millis(),
        };
        if self.is_blank().await? {
            let begin = async |shard| {
                let manifest = Manifest { shard, is_settled: true, ..Manifest::default() };
                self.put_new(&manifest.path(), manifest.wrap()).await.map(drop)
            };
            stream::iter(0..root.shards).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, begin).await?;
            self.put_new(&ROOT.into(), root.wrap(ArchiveIdentity { id, family: id })).await?;
        }
        let archive = self.reopen().await?;
        archive.require_fleet(terms.fleet)?;
        if archive
            .making_room(async || archive.put_new(&ROOT.into(), archive.root.wrap(archive.identity)).await)
            .await?
        {
            bail!(
                "the store ignores `If-None-Match`, which alone keeps two archivers from harming each other"
            );
        }
        Ok(archive)
    }

    /// `fleet` is the certificate of its authority.
    pub fn require_fleet(&self, fleet: &[u8]) -> Result<()> {
        ensure!(
            self.root.fleet == format::digest(fleet),
            "it is the archive of a fleet with another authority.toml"
        );
        Ok(())
    }

    /// With its root as it is now. It fails unless that still has the fleet, shards and family with which this was opened.
    pub(crate) async fn same_root(&self) -> Result<Self, Fault> {
        let (now, shape) =
            (self.reopen().await?, |it: &Self| (it.root.shards, it.root.fleet, it.identity.family));
        if shape(&now) == shape(self) { Ok(now) } else { Err(Fault::Replaced) }
    }

    /// As it is now.
    pub async fn retention(&self) -> Result<Retention, Fault> {
        Ok(self.same_root().await?.root.retention())
    }

    /// Every archiver follows it from its next round.
    pub async fn set_retention(&self, retention: Retention) -> Result<(), Fault> {
        let Self { root, identity, .. } = self.same_root().await?;
        let root = Root { keep_millis: retention.millis(), ..root };
        self.making_room(async || self.put(&ROOT.into(), root.wrap(identity).into()).await).await
    }
}

impl Root {
    pub(crate) fn retention(&self) -> Retention {
        Retention(Duration::from_millis(self.keep_millis))
    }
}
