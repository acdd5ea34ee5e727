//! Whether this host takes a tenant that is new, or that another host offers.
//!
//! Each copy takes memory, and a mirror must be able to become the owner, so a host's limit counts copies. Only new
//! tenants and moves are refused for it. A takeover adds no copy, and a lost copy is rebuilt whatever the count.

use keelbox_chain::{HostName, TenantName};
use keelbox_enclave::{Error, admin::Vacancy};

use super::Planner;
use crate::{calls::Status, choose::order_mirrors};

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

impl Planner {
    /// `None` if it is better to wait for more hosts to make themselves known.
    pub fn pick_mirrors(&mut self, is_late: bool) -> Option<Vec<HostName>> {
        let mut mirrors = self.view.hosts.mirrors_for_new_tenant();
        let has_all = mirrors.len() + 1 >= self.view.copies && !self.view.hosts.awaits_zones();
        // With one mirror a write has its full promise, and the rest are added when hosts appear.
        (has_all || is_late && !mirrors.is_empty()).then(|| {
            order_mirrors(&mut mirrors, self.view.hosts.next_turn());
            mirrors
        })
    }

    /// Whether this host and these mirrors would take one more tenant. It goes by their heartbeats, so that a creation
    /// waits for no mirror.
    pub fn require_capacity(&self, mirrors: &[HostName]) -> Result<(), Error> {
        let (view, held) = (&self.view, &self.view.tenants.held);
        let mut heard = mirrors.iter().filter_map(|mirror| Some((mirror, view.status_of(mirror)?)));
        heard.try_for_each(|(mirror, status)| status.require_capacity(mirror))?;
        // Far from the limit, the creations under way need not be told from the tenants that are held already.
        if held.len() + self.busy.len() < view.most_held {
            return Ok(());
        }
        require_below(&view.me.host, held.len() + self.coming(), view.most_held)
    }

    pub fn vacancy(&self) -> Vacancy {
        let (view, held) = (&self.view, &self.view.tenants.held);
        let mirrors = view.hosts.mirrors_for_new_tenant();
        let is_bad = |mirror| view.status_of(mirror).is_some_and(|it| it.has_bad_disk);
        // A host with a bad disk has handed its tenants over, and so would look the emptiest.
        let has_disks = !view.health.has_bad_disk() && (mirrors.is_empty() || !mirrors.iter().all(is_bad));
        Vacancy {
            copies: view.copies,
            has_capacity: has_disks && self.require_capacity(&mirrors).is_ok(),
            tenants: held.count(|it| it.lineup.owner.host == view.me.host) + self.coming(),
        }
    }

    /// The tenants that are reserved, and not yet held.
    fn coming(&self) -> usize {
        self.busy.keys().filter(|name| self.view.tenants.held.named(name).next().is_none()).count()
    }

    /// [Reserves](Self::reserve) a tenant that is about to be created, so that it counts. One that is repeated counts once.
    pub fn admit(&mut self, name: &TenantName, mirrors: &[HostName]) -> Result<bool, Error> {
        if !self.busy.contains_key(name) {
            self.require_capacity(mirrors)?;
        }
        Ok(self.reserve(name))
    }

    /// Reserves a tenant that is on offer, unless this host would then own more than `limit`.
    pub fn accept(&mut self, name: &TenantName, limit: Option<usize>) -> Result<bool, Error> {
        if self.view.health.vitals.is_leaving {
            return Err(Error::try_again("it is stopping"));
        }
        if limit.is_some_and(|limit| self.view.tenants.owned.len() + self.busy.len() >= limit) {
            return Err(Error::try_again("it owns enough tenants"));
        }
        Ok(self.reserve(name))
    }
}
