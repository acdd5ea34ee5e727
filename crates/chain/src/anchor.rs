//! An anchor that is read where its bytes lie, with no allocation and no hash. A witness handles every anchor so.

use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::{
    Digest, Generation, Record, SegmentId, Sequel, Slot, TenantId, Version,
    key::SIGNATURE_BYTES,
    record::{Body, Kind, PLAIN},
};

/// Every field of an anchor at its longest comes to less.
pub const MAX_ANCHOR_BYTES: usize = u8::MAX as usize;

pub struct Anchor<'a> {
    bytes: &'a [u8],
    body: Body,
    generation: Generation,
}

/// The rest of a [`Body`] in postcard.
struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    fn bytes<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    fn number<T: DeserializeOwned>(&mut self) -> Option<T> {
        let number;
        (number, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(number)
    }
}

impl<'a> Anchor<'a> {
    /// `None` unless [`Record::parse`] would give an anchor. Its signature is not checked.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let ([PLAIN, body @ ..], _) = bytes.split_last_chunk::<SIGNATURE_BYTES>()? else { return None };
        // Serde would take each hash byte by byte, which was the largest cost of an anchor.
        let mut fields = Fields(body);
        let (tenant, slot, number) = (TenantId(fields.bytes()?), fields.number()?, fields.number()?);
        let previous = Digest(fields.bytes()?);
        let version = Version {
            number: fields.number()?,
            segment: SegmentId { generation: fields.number()?, random: fields.bytes()? },
            offset: fields.number()?,
            len: fields.number()?,
            digest: Digest(fields.bytes()?),
        };
        let (kind, fence) = (fields.number::<u32>()?, Digest(fields.bytes()?));
        let body = Body { tenant, slot, generation: number, previous, version, kind: Kind::Anchor { fence } };
        (kind == 0 && fields.0.is_empty()).then_some(Self {
            bytes,
            body,
            generation: Generation { number, fence },
        })
    }

    /// The tenant of the anchor with these bytes, without parsing the rest.
    pub fn tenant_of(bytes: &[u8]) -> Option<TenantId> {
        Fields(bytes.get(1..)?).bytes().map(TenantId)
    }

    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    pub fn tenant(&self) -> TenantId {
        self.body.tenant
    }

    pub fn slot(&self) -> Slot {
        self.body.slot
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn to_record(&self) -> Record {
        Record::parse(Bytes::copy_from_slice(self.bytes)).expect("an anchor is a record")
    }

    /// This anchor in short, if [`Record::followed_by`] would give its very bytes back.
    pub fn as_sequel_to(&self, before: &Anchor) -> Option<Sequel> {
        let chain = |it: &Anchor| (it.tenant(), it.generation, it.body.version.segment);
        // A number can be written in more bytes than it needs.
        let shortest = || postcard::experimental::serialized_size(&(PLAIN, &self.body));
        let follows = chain(self) == chain(before)
            && self.slot() == before.slot().next()
            && self.body.previous == Digest::of(before.bytes)
            && shortest() == Ok(self.bytes.len() - SIGNATURE_BYTES);
        follows.then(|| Sequel::of(self.body.version, self.bytes))
    }
}

impl Record {
    /// `None` for a fence.
    pub fn as_anchor(&self) -> Option<Anchor<'_>> {
        Anchor::parse(self.bytes())
    }
}

#[test]
fn it_reads_just_what_a_record_does() {
    let version = Version { number: 300, offset: u64::MAX, len: u32::MAX, ..Version::EMPTY };
    let kind = Kind::Anchor { fence: Digest::of(b"fence") };
    let body = Body {
        tenant: TenantId([7; 16]),
        slot: Slot(9),
        generation: 2,
        previous: Digest::of(b""),
        version,
        kind,
    };
    let whole = Record::sign(body, &crate::SigningKey::from_seed(&[1; 32])).bytes().to_vec();
    for (at, new) in
        (0..whole.len()).flat_map(|at| [&[][..], &[0], &[1], &[0x80], &[0x81, 0]].map(|it| (at, it)))
    {
        let bytes = [&whole[..at], new, &whole[at + 1..]].concat();
        let record = Record::parse(bytes.clone().into()).ok().filter(|it| it.fence().is_none());
        assert_eq!(
            Anchor::parse(&bytes).map(|it| (
                it.tenant(),
                it.slot(),
                it.generation,
                it.body.previous,
                it.body.version
            )),
            record.map(|it| (it.tenant(), it.slot(), it.generation(), it.previous(), it.version()))
        );
    }
}
