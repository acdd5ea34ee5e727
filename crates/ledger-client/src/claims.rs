//! A tick's anchors, words and confirmations as they travel to the witnesses: one run of bytes. No I/O.
//!
//! A host encodes it once for all the replicas, and a witness judges each claim where it lies. A link remembers nothing.

use std::iter;

use bytes::Bytes;
use keelbox_chain::{Anchor, Generation, MAX_ANCHOR_BYTES, Slot, TenantId};
use serde::{Deserialize, Serialize, Serializer};

use crate::{
    LedgerTime, Load, MAX_TENANT_CARGO,
    witness_protocol::{MAX_CLAIMS, MAX_QUESTION_BYTES},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim<'a> {
    /// An anchor's bytes, its deadline if it is dated, and what rides with it.
    Anchor(#[serde(serialize_with = "in_one_piece")] &'a [u8], Option<LedgerTime>, #[serde(borrow)] Load<'a>),
    Confirm(TenantId, Generation),
    /// The generation's anchor in this slot is durable.
    Word(TenantId, Generation, Slot),
}

fn in_one_piece<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

impl Claim<'_> {
    pub fn tenant(&self) -> Option<TenantId> {
        match self {
            Self::Anchor(bytes, ..) => Anchor::tenant_of(bytes),
            Self::Confirm(tenant, _) | Self::Word(tenant, ..) => Some(*tenant),
        }
    }
}

/// Each [`Claim`] in postcard, one after another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claims {
    count: usize,
    bytes: Bytes,
}

impl Claims {
    /// As its sender says, so check it before going through them.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// `None` for one that is malformed, and for all after it.
    pub fn iter(&self) -> impl Iterator<Item = Option<Claim<'_>>> {
        let mut rest = &self.bytes[..];
        let next = move || {
            let claim;
            (claim, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(claim)
        };
        iter::repeat_with(next).take(self.count)
    }
}

/// [`Claims`] that are being written.
pub(crate) struct Draft {
    count: usize,
    bytes: Vec<u8>,
    /// Only its first claim may take it past this.
    most_bytes: usize,
}

impl Draft {
    pub fn for_about(claims: usize, most_bytes: usize) -> Self {
        let bytes = Vec::with_capacity(most_bytes.min(claims.min(MAX_CLAIMS) * MAX_ANCHOR_BYTES));
        Self { count: 0, bytes, most_bytes }
    }

    /// Whether any claim with so much cargo would still fit in the question.
    pub fn has_room(&self, cargo_bytes: usize) -> bool {
        self.count < MAX_CLAIMS
            && self.bytes.len() < MAX_QUESTION_BYTES - 2 * MAX_TENANT_CARGO
            && (self.count == 0 || self.bytes.len() + MAX_ANCHOR_BYTES + cargo_bytes <= self.most_bytes)
    }

    pub fn push(&mut self, claim: &Claim) {
        postcard::to_io(claim, &mut self.bytes).expect("a claim serialises");
        self.count += 1;
    }

    pub fn finish(self) -> Claims {
        Claims { count: self.count, bytes: self.bytes.into() }
    }
}

impl<'a> FromIterator<Claim<'a>> for Claims {
    fn from_iter<I: IntoIterator<Item = Claim<'a>>>(claims: I) -> Self {
        let mut draft = Draft::for_about(0, usize::MAX);
        claims.into_iter().for_each(|claim| draft.push(&claim));
        draft.finish()
    }
}
