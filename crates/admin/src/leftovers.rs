//! What hosts keep for lack of proof that nobody needs it, and how the operator gives it up.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, bail};
use futures::future::join_all;
use keelbox_chain::{HostName, TenantId, TenantName};
use keelbox_enclave::admin::{self, Order, Outcome};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::{Admin, Failure, ORDER, Place, RETRY};

/// A host that has been told to discard still asks the ledger and the holders before it removes anything.
const REMOVAL: Duration = Duration::from_secs(5);

/// One tenant's leftover on one host.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Leftover {
    pub name: TenantName,
    pub id: TenantId,
    pub host: HostName,
    pub bytes: u64,
    pub reason: String,
}

impl Leftover {
    pub(crate) fn on(host: &HostName, leftover: &admin::Leftover) -> Self {
        let admin::Leftover { name, tenant, bytes, reason } = leftover;
        Self {
            name: name.clone(),
            id: *tenant,
            host: host.clone(),
            bytes: *bytes,
            reason: reason.to_string(),
        }
    }
}

/// What the hosts keep of one tenant.
pub struct Kept {
    pub leftovers: Vec<Leftover>,
    /// These may keep more.
    pub silent_hosts: BTreeSet<HostName>,
    places: Vec<Place>,
}

impl Admin {
    pub async fn kept_of(&self, tenant: TenantId) -> Result<Kept> {
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        Ok(self.ask_for_leftovers(self.places(std::iter::empty(), &heard), tenant).await)
    }

    /// Has the hosts that keep something give it up. Fails if any still keeps it.
    pub async fn discard(&self, tenant: TenantId, Kept { mut places, .. }: Kept) -> Result<()> {
        let told =
            join_all(places.iter().map(|place| self.order(place, Order::Discard(tenant), ORDER))).await;
        told.into_iter().try_for_each(|told| told.map(drop))?;
        let until = Instant::now() + REMOVAL;
        loop {
            let kept = self.ask_for_leftovers(places.clone(), tenant).await;
            match (kept.leftovers.first(), kept.silent_hosts.first()) {
                (None, None) => return Ok(()),
                _ if Instant::now() < until => sleep(RETRY).await,
                (Some(Leftover { host, reason, .. }), _) => {
                    bail!("{host} still keeps its copy, since {reason}")
                }
                (_, Some(host)) => bail!("{host} has stopped answering; it is safe to run the command again"),
            }
            places.retain(|place| kept.places.contains(place) || kept.silent_hosts.contains(&place.host));
        }
    }

    async fn ask_for_leftovers(&self, places: impl IntoIterator<Item = Place>, tenant: TenantId) -> Kept {
        let ask = async |place: Place| (self.order(&place, Order::Leftover(tenant), ORDER).await, place);
        let answers: Vec<(Result<_, Failure>, _)> = join_all(places.into_iter().map(ask)).await;
        let mut kept = Kept { leftovers: Vec::new(), silent_hosts: BTreeSet::new(), places: Vec::new() };
        for (answer, place) in &answers {
            if let Ok(Outcome::Leftover(Some(leftover))) = answer {
                kept.leftovers.push(Leftover::on(&place.host, leftover));
                kept.places.push(place.clone());
            } else if !answers.iter().any(|(answer, other)| other.host == place.host && answer.is_ok()) {
                kept.silent_hosts.insert(place.host.clone());
            }
        }
        kept
    }
}
