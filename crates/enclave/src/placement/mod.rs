//! Which hosts own and mirror each tenant, decided with no master.
//!
//! Every change here is a fence, so the ledger settles any race, and a wrong guess about who is alive costs
//! only time. Mirrors take over from a silent or isolated owner. Everything else is the owner's job: it hands over
//! what it cannot serve, replaces mirrors that stay away, and evens out load. `docs/mirrors.md` has the rules.

mod balance;
mod calls;
mod choose;
mod failover;
mod handover;
mod health;
mod isolation;
mod leftovers;
mod restored;
mod upkeep;

use std::{collections::BTreeSet, time::Duration};

pub use choose::choose_mirrors;
use keelbox_chain::{HostName, TenantName};
use keelbox_ledger::HostInfo;
use keelbox_seal::Role;
use keelbox_wire::{Node, Services, rpc};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use self::{calls::Callers, health::Health};
use crate::{Enclave, Error, host::ledger_out_of_reach};

/// How often the ledger is asked which hosts there are, and which are draining.
const HOSTS_EVERY: Duration = Duration::from_secs(2);
/// The list is read again for a new tenant if it is older than this.
const HOSTS_FRESH: Duration = Duration::from_millis(100);
/// A host that the ledger has not heard for this long is given no new copies.
const ALIVE: Duration = Duration::from_secs(3);
/// How long creating a tenant waits for enough hosts to make themselves known.
const PICK_WAIT: Duration = Duration::from_secs(3);

/// What one enclave keeps for placement.
pub(crate) struct Placer {
    started: Instant,
    health: Mutex<Health>,
    hosts: Mutex<Vec<HostInfo>>,
    hosts_read_at: tokio::sync::Mutex<Option<Instant>>,
    callers: Callers,
    /// Tenants that a task is moving, claiming or amending.
    busy: Mutex<BTreeSet<TenantName>>,
}

impl Placer {
    pub fn new(node: &Node, groups: usize) -> Self {
        let (started, health) = (Instant::now(), Mutex::new(Health::new(groups)));
        Self {
            started,
            health,
            hosts: Mutex::default(),
            hosts_read_at: None.into(),
            callers: Callers::new(node, calls::SERVICE),
            busy: Mutex::default(),
        }
    }

    /// A write, sync or open of this tenant's folder has failed or hung.
    pub fn note_disk_fault(&self, name: &TenantName) {
        self.health.lock().note_disk_fault(name);
    }

    /// The hosts that may be given copies, by the last list from the ledger.
    fn eligible(&self) -> Vec<HostName> {
        let hosts = self.hosts.lock();
        let eligible = hosts.iter().filter(|info| !info.draining && info.silence < ALIVE);
        eligible.map(|info| info.owner.host.clone()).collect()
    }

    fn is_draining(&self, host: &HostName) -> bool {
        let hosts = self.hosts.lock();
        hosts.binary_search_by(|info| info.owner.host.cmp(host)).is_ok_and(|at| hosts[at].draining)
    }
}

/// The right to change one tenant's placement, which one task on a host has at a time.
struct Busy {
    enclave: Enclave,
    name: TenantName,
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.enclave.host.placer.busy.lock().remove(&self.name);
    }
}

/// Adds placement's service, and starts its work, which ends when the enclave drains.
pub(crate) fn start(enclave: &Enclave, services: &mut Services) {
    let answering = enclave.clone();
    services.add(calls::SERVICE, &[Role::Enclave], move |_, link| {
        let enclave = answering.clone();
        rpc::serve(link, move |request| enclave.clone().answer(request))
    });
    enclave.background(enclave.clone().follow_hosts());
    enclave.background(enclave.clone().watch_owners());
    enclave.background(enclave.clone().watch_own_health());
    enclave.background(enclave.clone().keep_up());
    enclave.background(enclave.clone().even_out());
    enclave.background(enclave.clone().clear_leftovers());
}

impl Enclave {
    /// The mirrors for a new tenant of this host. It fails rather than choose too few.
    pub async fn pick_mirrors(&self, name: &TenantName) -> Result<Vec<HostName>, Error> {
        let (host, deadline) = (&self.host, Instant::now() + PICK_WAIT);
        if host.copies <= 1 {
            return Ok(Vec::new());
        }
        loop {
            timeout(PICK_WAIT, self.read_hosts()).await.map_err(|_| ledger_out_of_reach())?;
            let mirrors = choose_mirrors(&host.me.host, name, &host.placer.eligible(), host.copies);
            // With one mirror a write has its full promise, and the rest are added when hosts appear.
            let late = Instant::now() >= deadline;
            match mirrors.len() + 1 {
                copies if copies >= host.copies || (late && copies > 1) => return Ok(mirrors),
                _ if late => return Err(Error::try_again("too few copies: no other host is up")),
                _ => sleep(PICK_WAIT / 20).await,
            }
        }
    }

    async fn follow_hosts(self) {
        loop {
            self.read_hosts().await;
            sleep(self.host.machine.jitter(HOSTS_EVERY)).await;
        }
    }

    /// Brings the list of hosts up to date. Callers that come together share one read.
    async fn read_hosts(&self) {
        let placer = &self.host.placer;
        let mut read_at = placer.hosts_read_at.lock().await;
        if read_at.is_none_or(|at| at.elapsed() > HOSTS_FRESH) {
            let hosts = self.host.ledger.hosts().await;
            (*placer.hosts.lock(), *read_at) = (hosts, Some(Instant::now()));
        }
    }

    fn busy(&self, name: &TenantName) -> Option<Busy> {
        let free = self.host.placer.busy.lock().insert(name.clone());
        free.then(|| Busy { enclave: self.clone(), name: name.clone() })
    }

    fn background(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.host.stopping.clone().run_until_cancelled_owned(work));
    }
}
