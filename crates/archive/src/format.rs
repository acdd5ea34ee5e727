//! The format of an archive. Everything is postcard, and whatever points at bytes has their digest.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
};

use bytes::Bytes;
use keelbox_chain::{Extent, Point, SegmentId, TenantId, TenantName};
use keelbox_enclave::admin::Mark;
use keelbox_ledger_client::{Ancestry, ArchiveIdentity, ShardCounter};
use object_store::path::Path;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const MAGIC: &[u8] = b"keelbox archive ";
const VERSION: &[u8] = b"1\n";
/// From level 8 on, that of a new archive's root, which is then followed by its id.
const SALTED: &[u8] = b"2\n";
/// From level 9 on, that of a root which has taken a new id, and is followed by both.
const RENAMED: &[u8] = b"3\n";
/// From level 9 on, that of a manifest which is followed by its ancestry.
const TRACED: &[u8] = b"4\n";
/// A page has about 70 bytes for each MiB of its tenant, so this allows for over 10 TB.
pub const MAX_SPAN_BYTES: u32 = 1 << 30;
pub const DAMAGED: &str = "is damaged";
pub const MISSING: &str = "is missing";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Root {
    pub shards: u32,
    /// The digest of the certificate of the fleet's authority.
    pub fleet: [u8; 16],
    /// It is kept here, so that an archiver which is started without its flags erases nothing.
    pub keep_millis: u64,
}

impl Root {
    /// In the oldest format that can hold it.
    pub fn wrap(&self, identity: ArchiveIdentity) -> Bytes {
        if identity == ArchiveIdentity::default() {
            wrap(self)
        } else if identity.id == identity.family {
            wrap_as(SALTED, &(self, identity.id))
        } else {
            wrap_as(RENAMED, &(self, identity))
        }
    }

    pub fn unwrap(bytes: &[u8]) -> Result<(Self, ArchiveIdentity), &'static str> {
        let salted =
            |_| unwrap_as(SALTED, bytes).map(|(root, id)| (root, ArchiveIdentity { id, family: id }));
        unwrap_as(RENAMED, bytes)
            .or_else(salted)
            .or_else(|_| Ok((unwrap(bytes)?, ArchiveIdentity::default())))
    }
}

/// A shard's state. Only the one with the highest number counts. Times are the ledger's, in milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub shard: u32,
    pub number: u64,
    /// Each is a [`Run`], and overrides those before it.
    pub runs: Vec<Span>,
    pub pruned_at: u64,
    /// Time alone will give a pruning nothing to do.
    pub is_settled: bool,
    /// Packs that have bytes of a forgotten tenant, and so must go.
    pub tainted: BTreeSet<PackId>,
    #[serde(skip)]
    pub ancestry: Ancestry,
}

impl Manifest {
    /// In the oldest format that can hold it.
    pub fn wrap(&self) -> Bytes {
        if self.ancestry.is_empty() { wrap(self) } else { wrap_as(TRACED, &(self, &self.ancestry)) }
    }

    pub fn unwrap(bytes: &[u8]) -> Result<Self, &'static str> {
        unwrap_as(TRACED, bytes).map(|(rest, ancestry)| Self { ancestry, ..rest }).or_else(|_| unwrap(bytes))
    }

    pub fn counter(&self) -> ShardCounter {
        let digest = digest(&encode(self)).first_chunk().copied();
        ShardCounter { number: self.number, digest, has_ancestry: !self.ancestry.is_empty() }
    }

    /// The start of one that is built on this. `known` is the ledger's counter, if the writer has read it.
    pub fn next(&self, number: u64, known: Option<ShardCounter>) -> Self {
        Self {
            number,
            is_settled: false,
            ancestry: self.ancestry.after(self.counter(), known),
            ..self.clone()
        }
    }

    pub fn folder(shard: u32) -> Path {
        format!("shards/{shard:04}/manifests").into()
    }

    pub fn path_of(shard: u32, number: u64) -> Path {
        format!("{}/{number:012}", Self::folder(shard)).into()
    }

    pub fn path(&self) -> Path {
        Self::path_of(self.shard, self.number)
    }
}

/// An object of pieces, pages and runs, with nothing between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PackId {
    /// The only manifest that can bring it into use.
    pub manifest: u64,
    pub random: u64,
}

impl PackId {
    pub fn folder(shard: u32) -> Path {
        format!("shards/{shard:04}/packs").into()
    }

    pub fn path(self, shard: u32) -> Path {
        format!("{}/{self}", Self::folder(shard)).into()
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (manifest, random) = name.split_once('-')?;
        let id = Self { manifest: manifest.parse().ok()?, random: u64::from_str_radix(random, 16).ok()? };
        (id.to_string() == name).then_some(id)
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:012}-{:016x}", self.manifest, self.random)
    }
}

/// Bytes in a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub pack: PackId,
    pub offset: u32,
    pub len: u32,
    pub digest: [u8; 16],
}

impl Span {
    pub fn range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.len)
    }
}

/// A name can have been several tenants'.
pub type Key = (TenantName, TenantId);
/// `None` takes a tenant out of the index.
pub type Run = BTreeMap<Key, Option<Entry>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The newest [`Page`].
    pub page: Span,
    /// The mark and time of the newest point.
    pub newest: Option<(Mark, u64)>,
    /// A copy is under way, and has reached no point yet.
    pub is_partial: bool,
    /// When an archiver found that the tenant had been deleted.
    pub deleted_at: Option<u64>,
}

/// What one round has added for one tenant, or all that a pruning has kept.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub previous: Option<Span>,
    /// Oldest first.
    pub points: Vec<Point>,
    pub pieces: Vec<Piece>,
    /// What there is towards the next point, if a copy is under way.
    pub part: Option<Vec<Extent>>,
    /// Packs that may have dead bytes of this tenant.
    pub traces: BTreeSet<PackId>,
}

impl Page {
    /// What the next copy can build on, if this is the newest page.
    pub fn have(&self) -> &[Extent] {
        self.part.as_ref().or(self.points.last().map(|point| &point.needs)).map_or(&[], Vec::as_slice)
    }
}

/// Whole frames of a segment, as they lie on the owner's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Piece {
    pub segment: SegmentId,
    pub offset: u64,
    pub span: Span,
}

impl Piece {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.span.len.into())
    }

    pub fn adjoins(&self, next: &Self) -> bool {
        (self.segment, self.end()) == (next.segment, next.offset)
    }
}

pub fn digest(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("the format's types serialise").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}

/// For an object that nothing points at: a line that names the format, the value, and the digest of both.
pub fn wrap(value: &impl Serialize) -> Bytes {
    wrap_as(VERSION, value)
}

fn wrap_as(version: &[u8], value: &impl Serialize) -> Bytes {
    let bytes = [MAGIC, version, &encode(value)].concat();
    [&bytes[..], &digest(&bytes)].concat().into()
}

pub fn unwrap<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, &'static str> {
    unwrap_as(VERSION, bytes)
}

fn unwrap_as<T: DeserializeOwned>(version: &[u8], bytes: &[u8]) -> Result<T, &'static str> {
    let (bytes, _) =
        bytes.split_last_chunk().filter(|(bytes, found)| digest(bytes) == **found).ok_or(DAMAGED)?;
    let body = bytes.strip_prefix(MAGIC).ok_or(DAMAGED)?.strip_prefix(version);
    decode(body.ok_or("is of a later release's format")?).ok_or(DAMAGED)
}
