//! Many anchors as one run of bytes, each as a byte with its length, itself and its [`Load`] in postcard.
//! It is their form in a witness's files and messages.

use std::{iter, mem};

use bytes::Bytes;
use keelbox_chain::{Anchor, Record, TenantId};
use serde::{Deserialize, Serialize, Serializer};

use crate::{Load, protocol::Laden};

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Anchors(Vec<u8>);

impl Anchors {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Takes them all, and leaves room for as many.
    pub fn take(&mut self) -> Self {
        let room = Vec::with_capacity(self.0.len());
        Self(mem::replace(&mut self.0, room))
    }

    pub fn push(&mut self, anchor: &Anchor, load: Load) {
        self.push_bytes(anchor.bytes(), load);
    }

    /// For bytes that have been parsed before.
    pub(super) fn push_bytes(&mut self, anchor: &[u8], load: Load) {
        self.0.push(u8::try_from(anchor.len()).expect("an anchor is short"));
        self.0.extend_from_slice(anchor);
        postcard::to_io(&load, &mut self.0).expect("a load serialises");
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Anchor<'_>> {
        self.loaded().map(|(anchor, _)| anchor)
    }

    pub fn loaded(&self) -> impl Iterator<Item = (Anchor<'_>, Load<'_>)> {
        self.slices().filter_map(|(bytes, load, _)| Some((Anchor::parse(bytes)?, load)))
    }

    pub fn of_tenant(&self, tenant: TenantId) -> impl Iterator<Item = Anchor<'_>> {
        self.slices()
            .map(|it| it.0)
            .filter(move |bytes| Anchor::tenant_of(bytes) == Some(tenant))
            .filter_map(Anchor::parse)
    }

    pub fn records(&self) -> Vec<Record> {
        self.iter().map(|anchor| anchor.to_record()).collect()
    }

    /// For whole rows.
    pub fn laden(&self) -> impl Iterator<Item = Laden> {
        self.loaded().map(|(anchor, load)| Laden { anchor: anchor.to_record(), cargo: load.parcels.into() })
    }

    /// Each with the number of bytes after it.
    fn slices(&self) -> impl Iterator<Item = (&[u8], Load<'_>, usize)> {
        let mut rest = &self.0[..];
        iter::from_fn(move || {
            let length = *rest.split_off_first()?;
            let (anchor, load);
            anchor = rest.split_off(..usize::from(length))?;
            (load, rest) = postcard::take_from_bytes(rest).ok()?;
            Some((anchor, load, rest.len()))
        })
    }
}

impl<'a> FromIterator<(Anchor<'a>, Load<'a>)> for Anchors {
    fn from_iter<I: IntoIterator<Item = (Anchor<'a>, Load<'a>)>>(each: I) -> Self {
        let mut anchors = Self::default();
        each.into_iter().for_each(|(anchor, load)| anchors.push(&anchor, load));
        anchors
    }
}

impl From<&[Record]> for Anchors {
    fn from(records: &[Record]) -> Self {
        records.iter().filter_map(Record::as_anchor).map(|anchor| (anchor, Load::default())).collect()
    }
}

impl TryFrom<Bytes> for Anchors {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Self, Self::Error> {
        let anchors = Self(bytes.into());
        let left = anchors.slices().map_while(|(bytes, _, left)| Anchor::parse(bytes).map(|_| left)).last();
        if left.unwrap_or(anchors.bytes()) == 0 { Ok(anchors) } else { Err("these are not anchors") }
    }
}

impl Serialize for Anchors {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}
