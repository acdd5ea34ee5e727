//! An anchor that is read where its bytes lie, with no allocation and no hash. A witness handles every anchor so.

use bytes::Bytes;

use crate::{
    Digest, Generation, Record, Sequel, Slot, TenantId,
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

impl<'a> Anchor<'a> {
    /// `None` unless [`Record::parse`] would give an anchor. Its signature is not checked.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let ([PLAIN, body @ ..], _) = bytes.split_last_chunk::<SIGNATURE_BYTES>()? else { return None };
        let body = Body::parse(PLAIN, body)?;
        let Kind::Anchor { fence } = body.kind else { return None };
        Some(Self { bytes, generation: Generation { number: body.generation, fence }, body })
    }

    /// Whether the anchor with these bytes is `tenant`'s, without parsing the rest.
    pub fn is_of(bytes: &[u8], tenant: TenantId) -> bool {
        bytes.get(1..).is_some_and(|body| body.starts_with(&tenant.0))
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
