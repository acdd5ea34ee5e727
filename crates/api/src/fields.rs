//! What the operations take in their paths, queries and bodies.

use keelbox_chain::{HostName, Label, Record, TenantName};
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
    Filter { host: Option<HostName> };
    New { name: TenantName, quota_bytes: Option<Size>, host: Option<HostName> } takes_key = true;
    Deletion { skip_archive: Option<bool> };
    Quota { quota_bytes: Size };
    Audit { receipt: Option<Record> };
    NewCredential { label: Label, read_only: Option<bool> };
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

/// In bytes, with the command line's limit.
#[derive(Debug)]
pub struct Size(pub u64);

impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = serde_json::Number::deserialize(from)?.as_i64().and_then(|bytes| bytes.try_into().ok());
        bytes.map(Self).ok_or_else(|| de::Error::custom("expected a whole number of bytes, under 8 EiB"))
    }
}
