//! Changing tenants' keys, and finding those that a host has which should not.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use keelbox_chain::{Descriptor, Fence, FenceKind, Head, HostName, Record};
use keelbox_enclave::admin::Change;
use keelbox_ledger_client::LentKey;
use keelbox_machine::level::Level;
use keelbox_seal::{Boxes, Power};

use crate::{Admin, Named, amend::overtaken};

/// A revocation has been made by then, and does not wait longer for a group that is down.
const LISTING: Duration = Duration::from_secs(10);
const HISTORIES_AT_ONCE: usize = 64;

impl Admin {
    /// Gives the tenant a key that only its present holders have, and returns the head that has brought it.
    pub async fn rekey(&self, tenant: impl Into<Named>) -> Result<Head> {
        self.require(Power::Operate)?;
        self.require_level(Level::TEN).await?;
        let first = self.amend(self.head(tenant).await?, Change::Rekey).await?.after;
        if !self.is_exposed(&first) {
            return Ok(first);
        }
        // Its owner had yet to hear of a revocation.
        let second = self.amend(self.head(&first).await?, Change::Rekey).await?.after;
        ensure!(!self.is_exposed(&second), overtaken(&second));
        Ok(second)
    }

    /// The living tenants whose writes a revoked host can open, or any host can.
    pub async fn exposed(&self) -> Result<Vec<Head>> {
        let (mut heads, mut lent) = (self.heads().await?, BTreeSet::new());
        let revoked = self.ledger.revoked().borrow().clone();
        for host in &revoked {
            lent.extend(self.lent_to(host).await?);
        }
        heads.retain(|it| !it.is_deleted() && (self.is_exposed(it) || lent.contains(&it.into())));
        Ok(heads)
    }

    async fn lent_to(&self, host: &HostName) -> Result<Vec<LentKey>> {
        match self.allows(Level::TEN) {
            true => self.of_ledger_within(LISTING, self.ledger.lent_to(host)).await,
            false => Ok(Vec::new()),
        }
    }

    /// By its boxes, which is all that its owner knows.
    fn is_exposed(&self, head: &Head) -> bool {
        Boxes::expose(head.descriptor(), &self.ledger.revoked().borrow())
    }

    /// The living tenants with a secret that `host` may have had, because it has held them, has been lent their key, or because
    /// any host could open them. Each comes with whether its newest key was lent, which its owner will not change by itself.
    pub async fn known_to(&self, host: &HostName) -> Result<Vec<(Head, bool)>> {
        let mut heads = self.of_ledger_within(LISTING, self.heads()).await??;
        heads.retain(|head| !head.is_deleted());
        let lent = &BTreeSet::from_iter(self.lent_to(host).await?);
        let checks = heads.into_iter().map(|head| async move {
            let is_lent = lent.contains(&(&head).into());
            anyhow::Ok(self.has_had_secret(host, lent, &head).await?.then_some((head, is_lent)))
        });
        let known: Vec<_> =
            stream::iter(Vec::from_iter(checks)).buffered(HISTORIES_AT_ONCE).try_collect().await?;
        Ok(known.into_iter().flatten().collect())
    }

    /// A rekey ends the list of readers, but no secret. So each fence counts that has one of the present secrets.
    async fn has_had_secret(&self, host: &HostName, lent: &BTreeSet<LentKey>, head: &Head) -> Result<bool> {
        let opens = |it: &Descriptor| {
            lent.contains(&LentKey::new(head.tenant(), it))
                || Boxes::of(it).is_none_or(|it| it.readers().is_none() || it.name(host))
        };
        let now = head.descriptor();
        if opens(now) || now.later_key().is_none() {
            return Ok(opens(now));
        }
        let records = self.of_ledger_within(LISTING, self.ledger.fences(head)).await?.unwrap_or_default();
        for Fence { kind, descriptor, .. } in records.iter().rev().filter_map(Record::fence) {
            if !secrets(descriptor).any(|old| secrets(now).any(|it| it == old)) {
                return Ok(false);
            }
            // A reinstatement may have its secrets from fences that the ledger has lost.
            if opens(descriptor) || matches!(kind, FenceKind::Reinstate { .. }) {
                return Ok(true);
            }
            if *kind == FenceKind::Create {
                return Ok(false);
            }
        }
        // The fences that would tell have expired, or are lost.
        Ok(true)
    }
}

fn secrets(descriptor: &Descriptor) -> impl Iterator<Item = &[u8]> {
    let credentials = descriptor.grants.credentials.iter().map(|it| &it.sealed_secret[..]);
    credentials.chain([&descriptor.sealed_secret[..]])
}
