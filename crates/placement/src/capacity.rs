//! How many tenants a host may hold.
//!
//! Each copy takes memory, and a mirror must be able to become the owner, so the limit counts copies. Only new tenants
//! and moves are refused. A takeover adds no copy, and a lost copy is rebuilt whatever the count.

use std::collections::BTreeSet;

use keelbox_chain::{HostName, TenantName};
use keelbox_enclave::Error;

use crate::{Busy, Placer, calls::Status};

fn require_below(host: &HostName, held: usize, most_held: usize) -> Result<(), Error> {
    if held < most_held {
        return Ok(());
    }
    Err(Error::TooLarge(format!(
        "{host} is at its limit of {most_held} tenants, counting those that it mirrors; add hosts, or raise its --memory"
    )))
}

impl Status {
    pub(crate) fn require_capacity(&self, host: &HostName) -> Result<(), Error> {
        require_below(host, self.held, self.most_held)
    }
}

impl Placer {
    /// Whether this host and its mirrors would take a new tenant.
    pub fn has_capacity(&self) -> bool {
        let mirrors = self.hosts.lock().mirrors_for_new_tenant();
        self.require_capacity_on(&mirrors).is_ok() && self.require_own_capacity(&self.busy.lock()).is_ok()
    }

    /// Counts a tenant that is about to be created, for as long as the result lives, or else refuses it.
    pub fn admit(&self, name: &TenantName, mirrors: &[HostName]) -> Result<Option<Busy>, Error> {
        self.require_capacity_on(mirrors)?;
        let mut busy = self.busy.lock();
        // A creation that is repeated is counted once.
        if busy.contains(name) {
            return Ok(None);
        }
        self.require_own_capacity(&busy)?;
        busy.insert(name.clone());
        Ok(Some(Busy { placer: self.clone(), name: name.clone() }))
    }

    fn require_own_capacity(&self, busy: &BTreeSet<TenantName>) -> Result<(), Error> {
        let (copies, most_held) = (&self.env.mirrors, self.env.limits.copies_per_host);
        let held = copies.held_count();
        // Far from the limit, the creations under way need not be told from the tenants that are held already.
        if held + busy.len() < most_held {
            return Ok(());
        }
        let coming = busy.iter().filter(|name| copies.held(name).is_empty()).count();
        require_below(&self.env.me.host, held + coming, most_held)
    }

    /// By their heartbeats, so that a creation waits for no mirror.
    fn require_capacity_on(&self, mirrors: &[HostName]) -> Result<(), Error> {
        let mut heard = mirrors.iter().filter_map(|mirror| Some((mirror, self.heard_status(mirror)?)));
        heard.try_for_each(|(mirror, status)| status.require_capacity(mirror))
    }
}
