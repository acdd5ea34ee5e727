//! Many anchors as one run of bytes, each after a byte with its length. It is their form in a witness's files and messages.

use std::iter;

use bytes::Bytes;
use keelbox_chain::{Anchor, Record, TenantId};
use serde::{Deserialize, Serialize, Serializer};

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Anchors(Vec<u8>);

impl Anchors {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn push(&mut self, anchor: &Anchor) {
        self.push_bytes(anchor.bytes());
    }

    /// For bytes that have been parsed before.
    pub(super) fn push_bytes(&mut self, anchor: &[u8]) {
        self.0.push(u8::try_from(anchor.len()).expect("an anchor is short"));
        self.0.extend_from_slice(anchor);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Anchor<'_>> {
        self.slices().filter_map(Anchor::parse)
    }

    pub fn of_tenant(&self, tenant: TenantId) -> impl Iterator<Item = Anchor<'_>> {
        self.slices().filter(move |bytes| Anchor::is_of(bytes, tenant)).filter_map(Anchor::parse)
    }

    pub fn records(&self) -> Vec<Record> {
        self.iter().map(|anchor| anchor.to_record()).collect()
    }

    fn slices(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        iter::from_fn(move || {
            let length = *rest.split_off_first()?;
            rest.split_off(..usize::from(length))
        })
    }
}

impl<'a> FromIterator<Anchor<'a>> for Anchors {
    fn from_iter<I: IntoIterator<Item = Anchor<'a>>>(each: I) -> Self {
        let mut anchors = Self::default();
        each.into_iter().for_each(|anchor| anchors.push(&anchor));
        anchors
    }
}

impl From<&[Record]> for Anchors {
    fn from(records: &[Record]) -> Self {
        records.iter().filter_map(Record::as_anchor).collect()
    }
}

impl TryFrom<Bytes> for Anchors {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Self, Self::Error> {
        let anchors = Self(bytes.into());
        let parsed: usize = anchors.slices().map_while(Anchor::parse).map(|it| 1 + it.bytes().len()).sum();
        if parsed == anchors.bytes() { Ok(anchors) } else { Err("these are not anchors") }
    }
}

impl Serialize for Anchors {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}
