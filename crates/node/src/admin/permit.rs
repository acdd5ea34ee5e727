//! Whether an administrator may give an order.
//!
//! A host may have been cut off or rewound since a revocation. So before it changes anything, or gives out a secret or a
//! tenant's bytes, it reads the roster from the ledger. A question about status is answered from the roster that it has,
//! since `status` must work while the ledger does not, and shows only what the host's machine can see anyway.

use keelbox_chain::{Digest, Label, TenantName};
use keelbox_enclave::{
    Env, Error,
    admin::{Change, Order},
    ledger_out_of_reach,
};
use keelbox_ledger_client::protocol::FIRST_GROUP;
use keelbox_seal::{Peer, Power};
use keelbox_wire::Link;
use tokio::time::timeout;

pub(super) fn power_for(order: &Order) -> Power {
    match order {
        Order::Report
        | Order::Usage
        | Order::Vouchers
        | Order::KeepVouchers(_)
        | Order::Vacancy
        | Order::Copies
        | Order::Inspect(_)
        | Order::Uncopied(_)
        | Order::Weigh(_)
        | Order::Room
        | Order::Recheck(_)
        | Order::Seen(_)
        | Order::KnownHosts
        | Order::Sightings(_)
        | Order::ReportedBy(_)
        | Order::Leftover(_)
        | Order::Notice(_) => Power::Look,
        Order::Create(creation) | Order::CreateOnce(creation, _) | Order::CreateLimited(creation, ..)
            if creation.force =>
        {
            Power::Operate
        }
        Order::Create(_) | Order::CreateOnce(..) | Order::CreateLimited(..) | Order::Recall(_) => {
            Power::Provision
        }
        Order::Amend { change, .. } => match change {
            Change::Quota { .. } | Change::Limits(_) | Change::Suspend | Change::Resume => Power::Provision,
            Change::NewSecret
            | Change::Rekey
            | Change::Delete
            | Change::DeleteAt(_)
            | Change::AddCredential { .. }
            | Change::RevokeCredential(_) => Power::Operate,
        },
        Order::Remember(_) | Order::Borrow(..) => Power::Provision,
        // It ends the owner's attachment, which holds the tenant's writes up.
        Order::Beyond(_) | Order::BeyondWithout(..) => Power::Operate,
        Order::Secrets(_)
        | Order::Verify(..)
        | Order::MoveHere(..)
        | Order::MoveHereBy(..)
        | Order::KeepStill(_)
        | Order::Reinstate(_)
        | Order::ReinstateWithout(..)
        | Order::ReinstateRekeyed(..)
        | Order::CredentialSecret(..)
        | Order::Lend(..)
        | Order::Discard(_) => Power::Operate,
    }
}

/// The other end of an administrator's or an archiver's link.
#[derive(Clone)]
pub(crate) struct Caller {
    pub peer: Peer,
    certificate: Digest,
}

impl Caller {
    pub fn new(peer: Peer, link: &Link) -> Self {
        Self { peer, certificate: link.certificate }
    }

    pub fn label(&self) -> Option<Label> {
        self.peer.name.parse().ok()
    }

    /// Fails if a command that revoked this administrator had ended before this call. Every group knows by then, so it
    /// asks the tenant's own, which the order needs anyway.
    pub async fn confirm(&self, env: &Env, tenant: Option<&TenantName>) -> Result<(), Error> {
        if !self.peer.role.may(Power::Look) {
            return Ok(());
        }
        let reading = env.ledger.refresh_roster(tenant.map_or(FIRST_GROUP, |name| env.ledger.group_of(name)));
        timeout(env.limits.boot_wait, reading).await.map_err(|_| ledger_out_of_reach())?;
        env.node.administrators().admit(&self.peer, self.certificate).map_err(Error::Refused)
    }

    pub(super) async fn confirm_for(&self, env: &Env, order: &Order) -> Result<(), Error> {
        match order {
            _ if power_for(order) == Power::Look => Ok(()),
            // All that it does is one fence, which the ledger turns away if it names a revoked administrator.
            Order::Create(_) | Order::CreateOnce(..) | Order::CreateLimited(..) => Ok(()),
            // It gives nothing out.
            Order::Borrow(..) => Ok(()),
            _ => self.confirm(env, tenant_of(order)).await,
        }
    }
}

fn tenant_of(order: &Order) -> Option<&TenantName> {
    let head = match order {
        Order::Amend { name, .. }
        | Order::MoveHere(name, _)
        | Order::MoveHereBy(name, ..)
        | Order::KeepStill(name) => return Some(name),
        Order::CredentialSecret(head, _)
        | Order::Verify(head, _)
        | Order::Beyond(head)
        | Order::BeyondWithout(head, _)
        | Order::Lend(head, _)
        | Order::Remember(head) => head,
        Order::Secrets(heads) => heads.first()?,
        Order::Reinstate(choice)
        | Order::ReinstateWithout(choice, _)
        | Order::ReinstateRekeyed(choice, _) => choice.kept.head(),
        _ => return None,
    };
    Some(&head.descriptor().name)
}
