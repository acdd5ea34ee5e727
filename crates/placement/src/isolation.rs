//! Noticing an owner that reaches the ledger and no other host.
//!
//! It can take no write, and cannot offer its tenants to anyone. A mirror takes one only if every other mirror
//! misses the owner too, and some host is in reach to be its own mirror. So a mirror that is itself cut off takes
//! nothing, and neither does a partition between two hosts.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Descriptor, HostName, TenantName};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Placer;
use crate::{
    calls::{Request, Response},
    choose::peers,
    failover::{TURN, UNCLAIMED},
};

/// How long an owner must stay out of reach. By then it has turned to any spare host that it can reach.
const ISOLATION: Duration = Duration::from_secs(10);
/// Misses further apart than this have nothing to do with each other.
const MISS_MEMORY: Duration = Duration::from_secs(4);
/// The other mirror first waits for the owner.
const ANSWER_DEADLINE: Duration = Duration::from_millis(1500);

/// When each owner was first and last missed. By host, since a tenant with no mirror keeps booting again.
#[derive(Default)]
pub(crate) struct Misses(Mutex<BTreeMap<HostName, (Instant, Instant)>>);

impl Misses {
    /// Notes one, and says for how long they have gone on.
    fn note(&self, owner: &HostName) -> Duration {
        let (now, mut misses) = (Instant::now(), self.0.lock());
        misses.retain(|_, (_, last)| now - *last < MISS_MEMORY);
        let (first, last) = misses.entry(owner.clone()).or_insert((now, now));
        *last = now;
        now - *first
    }
}

impl Placer {
    /// Whether this host should take the tenant from an owner that the ledger still hears.
    pub(crate) async fn is_isolated(&self, descriptor: &Descriptor, misses: &Misses) -> bool {
        let (env, Descriptor { name, owner, mirrors, .. }) = (&self.env, descriptor);
        let Some(turn) = mirrors.iter().position(|mirror| *mirror == env.me.host) else { return false };
        if !self.misses(name, &owner.host).await || misses.note(&owner.host) < ISOLATION + TURN * turn as u32
        {
            return false;
        }
        if mirrors.len() == 1 {
            let spares = self.statuses(peers(&env.me.host, &self.eligible(), env.copies)).await;
            return !spares.contains_key(&owner.host) && spares.values().any(|status| status.willing);
        }
        let others = mirrors.iter().filter(|&mirror| *mirror != env.me.host);
        let ask = |other| {
            self.call(other, None, Request::Misses(name.clone(), owner.host.clone()), ANSWER_DEADLINE)
        };
        join_all(others.map(ask)).await.iter().all(|answer| matches!(answer, Some(Response::Misses(true))))
    }

    /// Whether nobody claims the tenant here, and its owner does not answer.
    pub(crate) async fn misses(&self, name: &TenantName, owner: &HostName) -> bool {
        self.env.mirrors.held(name).iter().all(|held| held.unclaimed >= UNCLAIMED)
            && self.status_of(owner).await.is_none()
    }
}
