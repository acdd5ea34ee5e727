//! A tick's anchors and confirmations as they travel to the witnesses: one run of bytes. No I/O.
//!
//! A host encodes it once for all the replicas, and a witness judges each claim where it lies. A link remembers nothing.

use std::iter;

use bytes::Bytes;
use keelbox_chain::{Generation, MAX_ANCHOR_BYTES, TenantId};
use serde::{Deserialize, Serialize, Serializer};

use crate::{
    LedgerTime,
    protocol::{Op, Read, Write},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim<'a> {
    /// An anchor's bytes, and its deadline if it is dated.
    Anchor(#[serde(serialize_with = "in_one_piece")] &'a [u8], Option<LedgerTime>),
    Confirm(TenantId, Generation),
}

fn in_one_piece<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

impl<'a> Claim<'a> {
    pub(crate) fn of(op: &'a Op) -> Self {
        match op {
            Op::Write(Write::Append(anchor)) => Self::Anchor(anchor.bytes(), None),
            Op::Write(Write::AppendBy(anchor, deadline)) => Self::Anchor(anchor.bytes(), Some(*deadline)),
            Op::Read(Read::Confirm(tenant, generation)) => Self::Confirm(*tenant, *generation),
            _ => unreachable!("only anchors and confirmations are put to witnesses"),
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

impl<'a> FromIterator<Claim<'a>> for Claims {
    fn from_iter<I: IntoIterator<Item = Claim<'a>>>(claims: I) -> Self {
        let claims = claims.into_iter();
        let (mut count, mut bytes) = (0, Vec::with_capacity(claims.size_hint().0 * MAX_ANCHOR_BYTES));
        for claim in claims {
            (count, bytes) = (count + 1, postcard::to_extend(&claim, bytes).expect("a claim serialises"));
        }
        Self { count, bytes: bytes.into() }
    }
}
