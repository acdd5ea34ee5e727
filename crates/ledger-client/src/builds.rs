//! The ids of clones and recoveries whose files are written before their creations.
//!
//! A host keeps the files of a tenant that the ledger does not know, since the ledger may have lost it. So such an id is
//! reserved before a byte is written. The log then puts either its creation or its abandonment first, and that is final.
//! Only an abandonment lets a host remove the files.

use std::collections::BTreeMap;

use keelbox_chain::{RunId, TenantId, TenantName};
use serde::{Deserialize, Serialize};

use crate::{
    Client,
    client::unanswered,
    protocol::{Answer, Op, Read, Write},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Build {
    /// By this process.
    Begun(RunId),
    /// It stays for ever, since a holder may be away for any time.
    Abandoned,
}

/// What a group knows of ids that have no chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Builds(BTreeMap<TenantId, Build>);

impl Builds {
    pub fn get(&self, tenant: TenantId) -> Option<Build> {
        self.0.get(&tenant).copied()
    }

    /// A repeat that arrives late changes nothing.
    pub fn reserve(&mut self, tenant: TenantId, builder: RunId, has_chain: bool) -> Option<Build> {
        (!has_chain).then(|| *self.0.entry(tenant).or_insert(Build::Begun(builder)))
    }

    /// It changes nothing once the tenant has been created.
    pub fn abandon(&mut self, tenant: TenantId) -> Option<Build> {
        self.0.entry(tenant).and_modify(|it| *it = Build::Abandoned);
        self.get(tenant)
    }

    /// Whether a creation may land. One that names no files needs no reservation.
    pub fn admits(&self, tenant: TenantId, needs_reservation: bool) -> bool {
        self.get(tenant).map_or(!needs_reservation, |it| it != Build::Abandoned)
    }

    /// The tenant has a chain now.
    pub fn complete(&mut self, tenant: TenantId) {
        self.0.remove(&tenant);
    }

    /// A group that has lost entries may have lost the creation, or the abandonment, of any that it has as begun.
    pub fn forget_begun(&mut self) {
        self.0.retain(|_, it| *it == Build::Abandoned);
    }
}

/// What a host does about files whose tenant has no head that it knows of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disposal {
    /// They are no build's, so only their tenant's chain can prove them needless.
    Keep,
    Wait,
    Abandon,
    Remove,
}

impl Disposal {
    /// `has_lived` is any sign on this host that the tenant was created, which a ledger that has gone back may deny.
    /// `is_stale` may be a wrong guess, which costs the builder a new try.
    pub fn of(build: Option<Build>, has_lived: bool, is_stale: bool) -> Self {
        match build.filter(|_| !has_lived) {
            None => Self::Keep,
            Some(Build::Abandoned) => Self::Remove,
            Some(Build::Begun(_)) if is_stale => Self::Abandon,
            Some(Build::Begun(_)) => Self::Wait,
        }
    }
}

/// These need level 9, and each gives the id's state afterwards.
impl Client {
    /// `None` if the group is full.
    pub async fn reserve(&self, name: &TenantName, tenant: TenantId, builder: RunId) -> Option<Build> {
        self.ask_of_build(name, Op::Write(Write::Reserve(tenant, builder))).await
    }

    pub async fn abandon(&self, name: &TenantName, tenant: TenantId) -> Option<Build> {
        self.ask_of_build(name, Op::Write(Write::Abandon(tenant))).await
    }

    pub async fn build(&self, name: &TenantName, tenant: TenantId) -> Option<Build> {
        self.ask_of_build(name, Op::Read(Read::Build(tenant))).await
    }

    async fn ask_of_build(&self, name: &TenantName, op: Op) -> Option<Build> {
        match self.0.groups[self.group_of(name)].submit(op).await {
            Answer::Build(build) => build,
            other => unanswered(other).await,
        }
    }
}
