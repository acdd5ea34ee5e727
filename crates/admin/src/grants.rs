//! Suspending a tenant, and its further credentials.
//!
//! A suspension, a resumption and a revocation each fence even if they change nothing, since that voids any contrary order
//! that is still on its way.

use anyhow::{Result, bail, ensure};
use keelbox_chain::{Head, Label, MAX_CREDENTIALS, TenantName};
use keelbox_enclave::admin::{Change, Order, Outcome};
use keelbox_seal::{Power, Secret};
use serde::Serialize;

use crate::{Admin, Code, Named, amend::overtaken};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Listed {
    pub label: Label,
    pub read_only: bool,
}

/// A new credential. Its clients log in with the tenant's name.
#[derive(Clone, Debug, Serialize)]
pub struct Issued {
    pub name: TenantName,
    pub secret: Secret,
    pub label: Label,
    pub read_only: bool,
}

impl Admin {
    /// Ends every connection and program of the tenant, and turns new ones away. Its data and secrets stay.
    pub async fn suspend_tenant(&self, tenant: impl Into<Named>) -> Result<()> {
        self.set_suspended(tenant.into(), true).await
    }

    pub async fn resume_tenant(&self, tenant: impl Into<Named>) -> Result<()> {
        self.set_suspended(tenant.into(), false).await
    }

    /// Oldest first. The tenant's own secret is not among them.
    pub async fn list_credentials(&self, tenant: impl Into<Named>) -> Result<Vec<Listed>> {
        let head = self.head(tenant).await?;
        let credentials = head.descriptor().grants.credentials.iter();
        Ok(credentials.map(|it| Listed { label: it.label.clone(), read_only: it.is_read_only }).collect())
    }

    pub async fn add_credential(
        &self,
        tenant: impl Into<Named>,
        label: &Label,
        read_only: bool,
    ) -> Result<Issued> {
        self.require(Power::Operate)?;
        let head = self.head(tenant).await?;
        let name = &head.descriptor().name.clone();
        let exists =
            || Code::AlreadyExists.saying(format!("{name} already has a credential labelled {label}"));
        ensure!(head.descriptor().grants.credential(label).is_none(), exists());
        let secret = Secret::generate(&self.machine);
        let change =
            Change::AddCredential { label: label.clone(), is_read_only: read_only, secret: secret.clone() };
        let require_room = |head: &Head| {
            let full = Code::Refused
                .saying(format!("{name} has reached its limit of {MAX_CREDENTIALS} credentials"));
            if head.descriptor().grants.credentials.len() < MAX_CREDENTIALS { Ok(()) } else { Err(full) }
        };
        require_room(&head)?;
        let head = self.amend(head, change).await?.after;
        if head.descriptor().grants.credential(label).is_none() {
            require_room(&head)?;
            bail!(overtaken(&head));
        }
        let deadline = self.deadline();
        loop {
            match self.order_near(&head, Order::CredentialSecret(head.clone(), label.clone())).await {
                Ok(Outcome::Secrets(added)) if added.len() == 1 => {
                    // Another caller may have taken the label meanwhile.
                    ensure!(added[0] == secret, exists());
                    return Ok(Issued { name: name.clone(), secret, label: label.clone(), read_only });
                }
                Ok(_) => bail!("a host gave a reply of the wrong kind"),
                Err(setback) => deadline.retry_after(setback).await?,
            }
        }
    }

    /// Ends that credential's connections and programs, and no others. It fails if there is none, since a mistyped label
    /// must not pass for a revocation.
    pub async fn revoke_credential(&self, tenant: impl Into<Named>, label: &Label) -> Result<()> {
        self.require(Power::Operate)?;
        let step = self.amend(self.head(tenant).await?, Change::RevokeCredential(label.clone())).await?;
        let name = &step.before.descriptor().name;
        ensure!(
            step.before.descriptor().grants.credential(label).is_some(),
            Code::NoSuchCredential.saying(format!("{name} has no credential labelled {label}"))
        );
        Ok(())
    }

    async fn set_suspended(&self, tenant: Named, wanted: bool) -> Result<()> {
        self.require(Power::Provision)?;
        let change = if wanted { Change::Suspend } else { Change::Resume };
        let step = self.amend(self.head(tenant).await?, change).await?;
        ensure!(step.after.descriptor().grants.is_suspended() == wanted, overtaken(&step.after));
        Ok(())
    }
}
