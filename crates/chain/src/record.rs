//! One record of a chain: a format byte, a postcard body and an Ed25519 signature over both.
//!
//! Format 2 is format 1 with an [`Ancestry`] after the body. Format 3 adds when writes were given up. Format 4 is a fence's
//! level, and then the fence in one of the other formats. Format 5 is format 3 with a [`Departure`].
//! Format 6 is a fence's [`Annex`], and then the fence in format 1, 2, 3 or 5. Format 7 is format 6 with the last orders after the annex.
//! Format 8 is format 7, whose orders may then be none, with the tenant's limits after them.
//! Format 9 is format 3, whose time may then be none, with the version of an earlier departure. It takes an annex as format 3 does.
//! A record has the lowest format that holds it.

use std::{fmt, hash::Hash, sync::Arc};

use bytes::Bytes;
use keelbox_machine::level::Level;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    BootId, Descriptor, Digest, Era, Fence, FenceKind, Generation, Label, Ordered, PublicKey, SigningKey,
    Slot, Span, TenantId, TenantLimits, Version, descriptor::Annex, key::SIGNATURE_BYTES, order::KEPT_ORDERS,
};

pub(crate) const PLAIN: u8 = 1;
const WITH_ANCESTRY: u8 = 2;
const WITH_UNDOING: u8 = 3;
const WITH_LEVEL: u8 = 4;
const WITH_DEPARTURE: u8 = 5;
const WITH_ANNEX: u8 = 6;
const WITH_ORDERS: u8 = 7;
const WITH_LIMITS: u8 = 8;
const WITH_SALVAGE: u8 = 9;
pub const MAX_RECORD_BYTES: usize = 16 << 10;
/// Room for any anchor, so that signing one allocates once.
const ANCHOR_BYTES: usize = 224;

/// Why bytes are not a record, or two records are not a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("the record has format {0}, which this release does not know")]
    Format(u8),
    #[error("the record is malformed")]
    Malformed,
    #[error("the record is not signed by its tenant's key")]
    Signature,
    #[error("the head does not belong to its fence")]
    Unrelated,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Body {
    pub tenant: TenantId,
    pub slot: Slot,
    pub generation: u64,
    pub previous: Digest,
    pub version: Version,
    pub kind: Kind,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Kind {
    Anchor { fence: Digest },
    Fence(Box<Fence>, #[serde(skip)] Option<Box<Ancestry>>),
}

/// Where a fence comes from. A creation has none, nor has a fence that an earlier release wrote: both are of era 0.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    pub era: Era,
    /// The generations that led to the fence, oldest first, with none left out in between. Never empty.
    pub spans: Vec<Span>,
    /// See [`Head::undone_at`](crate::Head::undone_at).
    #[serde(skip)]
    pub undone_at: Option<u64>,
    #[serde(skip)]
    pub departure: Option<Departure>,
    /// See [`Record::salvaged`]. A departure has none, since that is its own version.
    #[serde(skip)]
    pub salvaged: Option<Version>,
}

/// Marks a reinstatement whose version is not that of the head which it kept, but one that was found on the holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    /// The number of the head's own version.
    pub from: u64,
    /// The two versions are proved to be on one line of commits.
    pub is_unbroken: bool,
}

impl Body {
    fn ancestry(&self) -> Option<&Ancestry> {
        match &self.kind {
            Kind::Anchor { .. } => None,
            Kind::Fence(_, ancestry) => ancestry.as_deref(),
        }
    }

    pub(crate) fn parse(format: u8, bytes: &[u8]) -> Option<Self> {
        let (mut body, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        match (format, &mut body.kind) {
            (PLAIN, Kind::Fence(fence, _)) if matches!(fence.kind, FenceKind::Reinstate { .. }) => None,
            (PLAIN, _) => rest.is_empty().then_some(body),
            (_, Kind::Anchor { .. }) => None,
            (_, Kind::Fence(fence, place)) => {
                let (mut ancestry, mut rest) = postcard::take_from_bytes::<Ancestry>(rest).ok()?;
                if format == WITH_UNDOING {
                    (ancestry.undone_at, rest) =
                        postcard::take_from_bytes(rest).ok().map(|(time, rest)| (Some(time), rest))?;
                }
                if format == WITH_DEPARTURE {
                    let departure;
                    ((ancestry.undone_at, departure), rest) = postcard::take_from_bytes(rest).ok()?;
                    ancestry.departure =
                        Some(matches!(fence.kind, FenceKind::Reinstate { .. }).then_some(departure)?);
                }
                if format == WITH_SALVAGE {
                    let salvaged;
                    ((ancestry.undone_at, salvaged), rest) = postcard::take_from_bytes(rest).ok()?;
                    ancestry.salvaged = Some(salvaged);
                }
                let numbers =
                    ancestry.spans.iter().map(|span| span.generation.number).chain([body.generation]);
                let is_sound =
                    rest.is_empty() && !ancestry.spans.is_empty() && numbers.is_sorted_by(|a, b| a < b);
                *place = Some(Box::new(ancestry));
                is_sound.then_some(body)
            }
        }
    }
}

/// An anchor or a fence, with the exact bytes that were signed. Cheap to clone.
#[derive(Clone)]
pub struct Record(Arc<Parsed>);

struct Parsed {
    bytes: Bytes,
    hash: Digest,
    body: Body,
}

/// What an anchor adds to the record before it, if both name one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sequel {
    number: u64,
    offset: u64,
    len: u32,
    digest: Digest,
    /// In halves, which serde takes as they are.
    signature: [[u8; SIGNATURE_BYTES / 2]; 2],
}

impl Sequel {
    pub(crate) fn of(Version { number, offset, len, digest, .. }: Version, anchor: &[u8]) -> Self {
        let signature = *anchor.as_rchunks().1.last_chunk().expect("a record ends in its signature");
        Self { number, offset, len, digest, signature }
    }
}

impl Record {
    /// The fence in slot 0, which creates a tenant.
    pub fn create(tenant: TenantId, descriptor: Descriptor, boot_id: BootId, key: &SigningKey) -> Self {
        Self::create_with(Version::EMPTY, tenant, descriptor, boot_id, key)
    }

    /// The creation of a tenant that a recovery has given its first version. Its generation is that of the version's segment.
    pub fn create_with(
        version: Version,
        tenant: TenantId,
        descriptor: Descriptor,
        boot_id: BootId,
        key: &SigningKey,
    ) -> Self {
        let kind = Kind::Fence(
            Box::new(Fence {
                kind: FenceKind::Create,
                boot_id,
                descriptor,
                asked_by: None,
                orders: Vec::new(),
            }),
            None,
        );
        let (previous, generation) = (Digest::ZERO, version.segment.generation.max(1));
        Self::sign(Body { tenant, slot: Slot(0), generation, previous, version, kind }, key)
    }

    /// The anchor after this record. Its signature is not checked.
    pub fn followed_by(&self, sequel: &Sequel) -> Self {
        let body = self.body_after(sequel);
        let mut bytes = Self::message(&body);
        bytes.extend_from_slice(sequel.signature.as_flattened());
        Self::new(bytes.into(), body)
    }

    fn body_after(&self, &Sequel { number, offset, len, digest, .. }: &Sequel) -> Body {
        let Generation { number: generation, fence } = self.generation();
        Body {
            tenant: self.tenant(),
            slot: self.slot().next(),
            generation,
            previous: self.hash(),
            version: Version { number, offset, len, digest, ..self.version() },
            kind: Kind::Anchor { fence },
        }
    }

    /// The bytes that are signed.
    fn message(body: &Body) -> Vec<u8> {
        let bytes = Vec::with_capacity(ANCHOR_BYTES);
        match body.ancestry().map(|ancestry| (ancestry, ancestry.undone_at)) {
            Some((ancestry @ Ancestry { departure: Some(departure), .. }, time)) => {
                postcard::to_extend(&(WITH_DEPARTURE, body, ancestry, time, departure), bytes)
            }
            Some((ancestry @ Ancestry { salvaged: Some(salvaged), .. }, time)) => {
                postcard::to_extend(&(WITH_SALVAGE, body, ancestry, time, salvaged), bytes)
            }
            Some((ancestry, Some(time))) => postcard::to_extend(&(WITH_UNDOING, body, ancestry, time), bytes),
            Some((ancestry, None)) => postcard::to_extend(&(WITH_ANCESTRY, body, ancestry), bytes),
            None => postcard::to_extend(&(PLAIN, body), bytes),
        }
        .expect("a body serialises")
    }

    pub(crate) fn sign(body: Body, key: &SigningKey) -> Self {
        let mut bytes = Self::message(&body);
        if let Kind::Fence(fence, _) = &body.kind {
            bytes = join_annex(fence.annex(), &bytes);
        }
        Self::signed(bytes, body, key)
    }

    /// A fence that is made from received values may be one that [`parse`](Self::parse) refuses. Its sender checks that.
    fn signed(mut bytes: Vec<u8>, body: Body, key: &SigningKey) -> Self {
        let signature = key.sign(&bytes);
        bytes.extend_from_slice(signature.as_ref());
        Self::new(bytes.into(), body)
    }

    fn new(bytes: Bytes, body: Body) -> Self {
        Self(Arc::new(Parsed { hash: Digest::of(&bytes), bytes, body }))
    }

    /// Parses a record without checking its signature.
    pub fn parse(bytes: Bytes) -> Result<Self, Invalid> {
        if !(SIGNATURE_BYTES + 1..=MAX_RECORD_BYTES).contains(&bytes.len()) {
            return Err(Invalid::Malformed);
        }
        let (level, message) = split_level(&bytes).ok_or(Invalid::Malformed)?;
        let (annex, message) = split_annex(message).ok_or(Invalid::Malformed)?;
        let (&format, body) = message.split_first().ok_or(Invalid::Malformed)?;
        if !matches!(format, PLAIN | WITH_ANCESTRY | WITH_UNDOING | WITH_DEPARTURE | WITH_SALVAGE) {
            return Err(Invalid::Format(format));
        }
        let is_sound = |body: &Body| level == Level::FIRST || matches!(body.kind, Kind::Fence(..));
        let mut body = Body::parse(format, body).filter(is_sound).ok_or(Invalid::Malformed)?;
        match (annex, &mut body.kind) {
            (None, _) => {}
            (Some(annex), Kind::Fence(fence, _)) => fence.set_annex(annex),
            (Some(_), Kind::Anchor { .. }) => return Err(Invalid::Malformed),
        }
        Ok(Self::new(bytes, body))
    }

    /// For a fence, a level that the fleet had reached when it was signed.
    pub fn level(&self) -> Level {
        split_level(self.bytes()).expect("it has been parsed").0
    }

    /// This fence, at `level` if that is higher than its own.
    pub fn at_level(self, level: Level, key: &SigningKey) -> Self {
        let (own, message) = split_level(self.bytes()).expect("it has been parsed");
        if level <= own {
            return self;
        }
        let mut bytes = postcard::to_stdvec(&(WITH_LEVEL, level)).expect("a level serialises");
        bytes.extend_from_slice(message);
        Self::signed(bytes, self.0.body.clone(), key)
    }

    /// The administrator that ordered this fence.
    pub fn asked_by(&self) -> Option<&Label> {
        self.fence()?.asked_by.as_ref()
    }

    /// This fence, naming the administrator that ordered it.
    pub fn on_behalf_of(self, administrator: Label, key: &SigningKey) -> Self {
        self.annexed(|fence| fence.asked_by = Some(administrator), key)
    }

    /// The last orders that a fence repeats.
    pub fn orders(&self) -> &[Ordered] {
        self.fence().map_or(&[], |fence| &fence.orders)
    }

    /// This fence, with the orders of the fence that it goes on from, and its own.
    pub fn with_orders(self, before: Option<&Self>, key: &SigningKey) -> Self {
        let mut orders = before.map_or(&[][..], Self::orders).to_vec();
        orders.extend(Ordered::of(&self, before));
        orders.drain(..orders.len().saturating_sub(KEPT_ORDERS));
        if orders.is_empty() { self } else { self.annexed(|fence| fence.orders = orders, key) }
    }

    fn annexed(self, edit: impl FnOnce(&mut Fence), key: &SigningKey) -> Self {
        let mut body = self.0.body.clone();
        let Kind::Fence(fence, _) = &mut body.kind else { return self };
        edit(fence);
        let (level, message) = split_level(self.bytes()).expect("it has been parsed");
        let bytes = join_annex(fence.annex(), split_annex(message).expect("it has been parsed").1);
        Self::signed(bytes, body, key).at_level(level, key)
    }

    pub fn verify(&self, key: &PublicKey) -> Result<(), Invalid> {
        let (message, signature) = self.0.bytes.split_at(self.0.bytes.len() - SIGNATURE_BYTES);
        if key.signed(message, signature) { Ok(()) } else { Err(Invalid::Signature) }
    }

    pub(crate) fn body(&self) -> &Body {
        &self.0.body
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Something from each part of its parsed form, for [`prefetch`](keelbox_machine::prefetch).
    #[inline]
    pub fn sample(&self) -> u64 {
        let Parsed { bytes, hash, body } = &*self.0;
        let digests = hash.0[0] ^ body.previous.0[0] ^ body.version.digest.0[0] ^ body.tenant.0[0];
        (Arc::strong_count(&self.0) ^ bytes.len()) as u64
            ^ body.slot.0
            ^ u64::from(digests)
            ^ u64::from(self.fence().is_some())
    }

    /// The hash of all its bytes, signature included.
    pub fn hash(&self) -> Digest {
        self.0.hash
    }

    pub fn tenant(&self) -> TenantId {
        self.0.body.tenant
    }

    pub fn slot(&self) -> Slot {
        self.0.body.slot
    }

    /// The generation that an anchor belongs to, or that a fence starts.
    pub fn generation(&self) -> Generation {
        let fence = match self.0.body.kind {
            Kind::Anchor { fence } => fence,
            Kind::Fence(..) => self.0.hash,
        };
        Generation { number: self.0.body.generation, fence }
    }

    /// The hash of the record in the slot before.
    pub fn previous(&self) -> Digest {
        self.0.body.previous
    }

    pub fn version(&self) -> Version {
        self.0.body.version
    }

    /// `None` for an anchor.
    pub fn fence(&self) -> Option<&Fence> {
        match &self.0.body.kind {
            Kind::Anchor { .. } => None,
            Kind::Fence(fence, _) => Some(fence),
        }
    }

    /// Whether this record holds its slot in a chain that has reached it, and whose last fence up to there is `fence`.
    /// One enclave makes all of a generation's anchors, so the newest stands for those before it.
    pub fn stands_under(&self, fence: &Record) -> bool {
        self.generation() == fence.generation()
    }

    /// A fence's era. An anchor's is that of its fence.
    pub(crate) fn era(&self) -> Era {
        self.0.body.ancestry().map_or(Era(0), |ancestry| ancestry.era)
    }

    pub(crate) fn undone_at(&self) -> Option<u64> {
        self.0.body.ancestry()?.undone_at
    }

    pub fn departure(&self) -> Option<Departure> {
        self.0.body.ancestry()?.departure
    }

    /// The version that the last departure up to this fence took from the holders. From level 10 each fence passes that on, since no
    /// slot shows that the chain has those commits.
    pub(crate) fn salvaged(&self) -> Option<Version> {
        let Ancestry { departure, salvaged, .. } = self.0.body.ancestry()?;
        departure.map(|_| self.version()).or(*salvaged).filter(|_| self.level() >= Level::TEN)
    }

    /// The generations that a fence names as having led to it, oldest first. A reinstatement's end in the head that
    /// it kept.
    pub fn ancestors(&self) -> &[Span] {
        self.0.body.ancestry().map_or(&[], |ancestry| &ancestry.spans)
    }
}

/// A record's level, and what lies between that and its signature.
fn split_level(record: &[u8]) -> Option<(Level, &[u8])> {
    match &record[..record.len() - SIGNATURE_BYTES] {
        [WITH_LEVEL, rest @ ..] => {
            postcard::take_from_bytes(rest).ok().filter(|(level, _)| *level > Level::FIRST)
        }
        message => Some((Level::FIRST, message)),
    }
}

fn join_annex(annex: Option<Annex>, rest: &[u8]) -> Vec<u8> {
    let annex = annex.map(|annex| match annex.orders.is_empty() {
        _ if !annex.grants.limits.is_empty() => {
            postcard::to_stdvec(&(WITH_LIMITS, &annex, &annex.orders, &annex.grants.limits))
        }
        true => postcard::to_stdvec(&(WITH_ANNEX, &annex)),
        false => postcard::to_stdvec(&(WITH_ORDERS, &annex, &annex.orders)),
    });
    [&annex.transpose().expect("an annex serialises").unwrap_or_default(), rest].concat()
}

fn split_annex(message: &[u8]) -> Option<(Option<Annex>, &[u8])> {
    match message {
        [WITH_ANNEX, rest @ ..] => {
            let (annex, rest) = postcard::take_from_bytes::<Annex>(rest).ok()?;
            (annex != Annex::default()).then_some((Some(annex), rest))
        }
        [WITH_ORDERS, rest @ ..] => {
            let ((mut annex, orders), rest) =
                postcard::take_from_bytes::<(Annex, Vec<Ordered>)>(rest).ok()?;
            annex.orders = orders;
            (1..=KEPT_ORDERS).contains(&annex.orders.len()).then_some((Some(annex), rest))
        }
        [WITH_LIMITS, rest @ ..] => {
            let ((mut annex, orders, limits), rest) =
                postcard::take_from_bytes::<(Annex, Vec<Ordered>, TenantLimits)>(rest).ok()?;
            (annex.orders, annex.grants.limits) = (orders, limits);
            (annex.orders.len() <= KEPT_ORDERS && !limits.is_empty()).then_some((Some(annex), rest))
        }
        message => Some((None, message)),
    }
}

impl PartialEq for Record {
    fn eq(&self, other: &Self) -> bool {
        self.hash() == other.hash()
    }
}

impl Eq for Record {}

impl Hash for Record {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.hash.hash(state);
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Body { tenant, slot, generation, version, .. } = &self.0.body;
        match self.fence() {
            Some(fence) => write!(f, "{:?} fence by {}", fence.kind, fence.descriptor.owner.host)?,
            None => write!(f, "anchor")?,
        }
        write!(f, " of {tenant:?} in slot {slot}: g{generation} v{} {:?}", version.number, self.0.hash)
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { hex::serialize(self.bytes(), to) } else { self.bytes().serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = if from.is_human_readable() {
            hex::deserialize::<_, Vec<u8>>(from)?.into()
        } else {
            Bytes::deserialize(from)?
        };
        Self::parse(bytes).map_err(de::Error::custom)
    }
}
