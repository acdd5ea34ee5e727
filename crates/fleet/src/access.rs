//! `admin.toml`, and the file of the same shape with which a tenant audits its chain.

use std::path::{Path, PathBuf};

use anyhow::Result;
use keelbox_chain::{PublicKey, TenantName};
use keelbox_seal::{Edition, Identity, LedgerLayout, Peer};
use serde::{Deserialize, Serialize};

use crate::{
    Node,
    files::{self, Source, Version1},
};

/// The line with the edition begins so. It is a comment, since 0.7.0 refuses a key that it does not know.
const EDITION: &str = "# Edition of the fleet file: ";
/// Likewise a comment.
const DREW_LEDGER_ID: &str = "# `keelbox init --new-ledger` drew the ledger's id for this fleet.";

/// How a command reaches a fleet, and as whom.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Access {
    pub(crate) version: Version1,
    #[serde(with = "files::packed")]
    pub credential: Identity,
    /// The fleet file's. A tenant's file has none, and nor has one that the first release wrote.
    pub copies: Option<usize>,
    /// Only in a tenant's file.
    pub audits: Option<Audited>,
    #[serde(deserialize_with = "usable_layout")]
    pub ledger: LedgerLayout,
    #[serde(default, rename = "replica", skip_serializing_if = "Vec::is_empty")]
    pub replicas: Vec<Node>,
    #[serde(default, rename = "host", skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<Node>,
    /// Of the fleet file that `copies` is from.
    #[serde(skip)]
    pub edition: Edition,
    /// False in a folder that was made from `authority.toml` alone, as for a lost fleet that is rebuilt under its old id.
    #[serde(skip)]
    pub drew_ledger_id: bool,
    /// Where it was read from. `ca.pem` lies beside it.
    #[serde(skip)]
    pub path: PathBuf,
}

/// The tenant that an auditor's file is for. The key pins it, so not even the ledger can pass another off as it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Audited {
    pub tenant: TenantName,
    pub public_key: PublicKey,
}

impl Access {
    /// An error names the file, the line and the cause.
    pub fn read(path: &Path) -> Result<Self> {
        let source = Source::read(path)?;
        let edition = source.text.lines().find_map(|line| line.strip_prefix(EDITION)?.parse().ok());
        Ok(Self {
            path: std::path::absolute(path)?,
            edition: Edition(edition.unwrap_or(0)),
            drew_ledger_id: source.text.lines().any(|line| line.trim() == DREW_LEDGER_ID),
            ..source.parse()?
        })
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let Peer { role, name } = &self.credential.peer;
        let mut comment = format!(
            "Holds the private key of Keelbox {} {name}. Keep it private.\n{EDITION}{}",
            role.title(),
            self.edition.0
        );
        if self.drew_ledger_id {
            comment.extend(["\n", DREW_LEDGER_ID]);
        }
        files::write_toml(path, &comment, self)
    }

    /// The same fleet, as somebody else.
    pub fn with_credential(&self, credential: Identity) -> Self {
        Self { credential, ..self.clone() }
    }

    pub fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(Path::new(""))
    }
}

fn usable_layout<'de, D: serde::Deserializer<'de>>(from: D) -> Result<LedgerLayout, D::Error> {
    let layout = LedgerLayout::deserialize(from)?;
    if layout.groups.is_empty() || layout.groups.iter().any(Vec::is_empty) {
        return Err(serde::de::Error::custom("the ledger needs groups, and each group needs replicas"));
    }
    match layout.groups.iter().flatten().find(|name| layout.address_of(name).is_none()) {
        Some(name) => Err(serde::de::Error::custom(format!("the ledger's replica {name:?} has no address"))),
        None => Ok(layout),
    }
}
