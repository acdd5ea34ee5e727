//! Which tenant an order means.
//!
//! A name passes to a stranger once its tenant is deleted. So an order resolves a name once, and each later step and try
//! names the head that it found, and with it the id.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use keelbox_chain::{Head, TenantId, TenantName};
use keelbox_seal::Power;

use crate::{Admin, Code, Coded};

/// The tenant with this id, or without one whichever has the name now.
#[derive(Clone, Debug)]
pub struct Named {
    pub name: TenantName,
    pub id: Option<TenantId>,
}

impl From<&TenantName> for Named {
    fn from(name: &TenantName) -> Self {
        Self { name: name.clone(), id: None }
    }
}

impl From<&Head> for Named {
    fn from(head: &Head) -> Self {
        Self { name: head.descriptor().name.clone(), id: Some(head.tenant()) }
    }
}

impl From<&Self> for Named {
    fn from(named: &Self) -> Self {
        named.clone()
    }
}

impl fmt::Display for Named {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.name.fmt(f)
    }
}

pub(crate) fn name_reused(name: &TenantName) -> Coded {
    Code::NoSuchTenant.saying(format!("the tenant {name} has been deleted, and its name reused"))
}

pub(crate) fn had_the_name(earlier: TenantId) -> String {
    format!("an earlier tenant has had the name: {earlier}, which is deleted")
}

impl Admin {
    /// The newest head of a tenant that there must have been, which may be a tombstone. It does not deny one that the ledger
    /// has lost.
    pub async fn last_head(&self, tenant: impl Into<Named>) -> Result<Head> {
        let tenant = tenant.into();
        self.head_unless_succeeded(&tenant).await?.with_context(|| name_reused(&tenant.name))
    }

    /// The head of a tenant that exists.
    pub async fn head(&self, tenant: impl Into<Named>) -> Result<Head> {
        let head = self.last_head(tenant).await?;
        let name = &head.descriptor().name;
        ensure!(!head.is_deleted(), Code::NoSuchTenant.saying(format!("the tenant {name} has been deleted")));
        Ok(head)
    }

    /// [`last_head`](Self::last_head), or `None` if the tenant has been deleted, and a later one has had its name.
    pub(crate) async fn head_unless_succeeded(&self, Named { name, id }: &Named) -> Result<Option<Head>> {
        let is_meant = |head: &Head| id.is_none_or(|id| id == head.tenant());
        let head = loop {
            let head = self.any_head(name).await?;
            if let Some(id) = id.filter(|_| head.as_ref().is_some_and(|head| !is_meant(head)))
                && self.earlier_named(name).await?.contains(&id)
            {
                return Ok(None);
            }
            let lives = head.as_ref().is_some_and(|head| is_meant(head) && !head.is_deleted());
            if lives || self.may_deny(name, head.as_ref()).await? {
                break head.filter(is_meant);
            }
        };
        let with_id = id.map(|id| format!(" with the id {id}")).unwrap_or_default();
        ensure!(
            head.is_some(),
            Code::NoSuchTenant.saying(format!("there is no tenant named {name}{with_id}"))
        );
        Ok(head)
    }

    /// Whether the name's `head` shows that a tenant does not exist. It fails if the ledger has lost one of that name. It is
    /// false if the head has changed meanwhile, since a reinstatement may have brought that tenant back.
    pub(crate) async fn may_deny(&self, name: &TenantName, head: Option<&Head>) -> Result<bool> {
        Box::pin(self.require_not_lost(std::slice::from_ref(name))).await?;
        Ok(self.any_head(name).await?.as_ref().map(|it| &it.fence) == head.map(|it| &it.fence))
    }

    /// Comes before an order that erases the tenant of `head`, and that has only named it. It may be the repeat of one for an
    /// earlier tenant, however long ago that was deleted.
    pub async fn require_no_namesake(&self, head: &Head) -> Result<()> {
        let (name, id) = (&head.descriptor().name, head.tenant());
        let doubt = match self.earlier_named(name).await?.last() {
            Some(earlier) => Some(had_the_name(*earlier)),
            // A recovered tenant is no exception: it may have been the name's next one in the lost fleet.
            None if !self.ledger_id().is_first() => {
                Some("this fleet has replaced a lost one, and cannot tell who had the name there".into())
            }
            None => Box::pin(self.lost_namesake(head)).await?,
        };
        let Some(doubt) = doubt else { return Ok(()) };
        bail!(Code::Refused.saying(format!(
            "nothing has changed, since {doubt}. The last {name} is {id}. Say which you mean with --id, or `id` in the API"
        )))
    }

    /// Those that had the name before its last tenant, oldest first.
    async fn earlier_named(&self, name: &TenantName) -> Result<Vec<TenantId>> {
        self.require(Power::Look).context("cannot tell who has had the name; give --id")?;
        let all = self.forerunners(self.ledger.group_of(name)).await?;
        Ok(all.into_iter().filter(|it| it.name == *name).map(|it| it.tenant).collect())
    }
}
