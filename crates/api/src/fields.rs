//! What the operations take in their paths, queries and bodies.

use std::num::NonZeroUsize;

use std::num::NonZeroU64;

use keelbox_chain::{HostName, Label, Record, TenantId, TenantName};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned},
};

/// An operation's body or query.
pub trait Fields: DeserializeOwned + Send + 'static {
    const TAKES_KEY: bool = false;
}

/// Structs that refuse any other field.
macro_rules! fields {
    ($($name:ident { $($field:ident: $kind:ty),* $(,)? } $(takes_key = $takes_key:literal)?;)*) => {$(
        #[derive(Debug, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct $name { $(pub $field: $kind),* }

        impl Fields for $name { $(const TAKES_KEY: bool = $takes_key;)? }
    )*};
}

fields! {
    Nothing {};
    Tenant { tenant: TenantName };
    Host { host: HostName };
    Node { node: HostName };
    Filter { host: Option<HostName>, after: Option<TenantName>, limit: Option<PageSize> };
    New { name: TenantName, quota_bytes: Option<Size>, host: Option<HostName> };
    Cloning { name: TenantName, quota_bytes: Option<Size>, host: Option<HostName>, id: Option<TenantId> } takes_key = true;
    Whose { tenant: Option<TenantName> };
    Namesake { id: Option<TenantId> };
    Recovery {
        name: TenantName, quota_bytes: Option<Size>, host: Option<HostName>, at: Option<String>, id: Option<TenantId>
    } takes_key = true;
    SignUp {
        name: TenantName,
        quota_bytes: Option<Size>,
        host: Option<HostName>,
        requests_per_second: Option<Limit>,
        traffic_bytes_per_second: Option<Limit>,
        connections: Option<Limit>,
    } takes_key = true;
    Deletion { skip_archive: Option<bool>, id: Option<TenantId> };
    Quota { quota_bytes: Size, id: Option<TenantId> };
    Move { host: HostName, id: Option<TenantId> };
    Audit { receipt: Option<Record>, id: Option<TenantId> };
    NewCredential { label: Label, read_only: Option<bool>, id: Option<TenantId> };
    Credential { tenant: TenantName, label: Label };
    NewAdmin { label: Label, role: LesserRole };
    Labelled { label: Label };
    Revocation { with_issued: Option<bool> };
}

/// A reply can be lost, and the fleet must never count on an operator whose key nobody has.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LesserRole {
    Viewer,
    Provisioner,
}

/// How many entries a page of a list has. It is in a query, and so is text.
#[derive(Debug)]
pub struct PageSize(pub usize);

impl<'de> Deserialize<'de> for PageSize {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let count = String::deserialize(from)?.parse().ok().map(NonZeroUsize::get);
        count.map(Self).ok_or_else(|| de::Error::custom("expected a whole number, from 1 up"))
    }
}

/// In bytes, with the command line's limit.
#[derive(Debug)]
pub struct Size(pub u64);

impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = serde_json::Number::deserialize(from)?.as_i64().and_then(|bytes| bytes.try_into().ok());
        bytes.map(Self).ok_or_else(|| de::Error::custom("expected a whole number of bytes, under 8 EiB"))
    }
}

#[derive(Debug)]
pub struct Limit(pub NonZeroU64);

impl<'de> Deserialize<'de> for Limit {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let limit = Size::deserialize(from).ok().and_then(|size| NonZeroU64::new(size.0));
        limit
            .map(Self)
            .ok_or_else(|| de::Error::custom("expected a whole number above 0, or null for no limit"))
    }
}

/// A limit that is left out stays as it is, and one that is `null` is lifted.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    #[serde(deserialize_with = "given")]
    pub requests_per_second: Option<Option<NonZeroU64>>,
    #[serde(deserialize_with = "given")]
    pub traffic_bytes_per_second: Option<Option<NonZeroU64>>,
    #[serde(deserialize_with = "given")]
    pub connections: Option<Option<NonZeroU64>>,
    pub id: Option<TenantId>,
}

impl Fields for Limits {}

fn given<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Option<NonZeroU64>>, D::Error> {
    Ok(Some(Option::<Limit>::deserialize(from)?.map(|limit| limit.0)))
}
