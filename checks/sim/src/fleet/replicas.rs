//! Looking into the ledger's replicas, which takes no simulated time, so that a fault can aim at a moment.

use std::sync::Arc;

use keelbox_ledger::Replica;
use keelbox_ledger_client::{ReplicaState, ReplicaStatus};

use super::Fleet;
use crate::world::Site;

impl Fleet {
    fn look_into<T>(&self, site: Site, look: impl FnOnce(Arc<Replica>) -> Option<T>) -> Option<T> {
        let replica = self.nodes.get(&site)?.replica.get()?.upgrade()?;
        self.world.inside(site, || look(replica))?
    }

    /// A replica's status in the first group. One that is down counts as starting.
    pub fn status(&self, replica: Site) -> ReplicaStatus {
        self.look_into(replica, |replica| Some(replica.status().into_iter().next()?.1)).unwrap_or_default()
    }

    /// Runs until each replica that was told to stop has exited.
    pub fn await_stops(&mut self) {
        let is_stopping =
            |fleet: &Self, site: &Site| fleet.world.is_up(*site) && fleet.nodes[site].jobs.is_none();
        let have_exited = self.run_until(|fleet| !fleet.replicas.iter().any(|site| is_stopping(fleet, site)));
        assert!(have_exited, "a replica that is told to stop exits");
    }

    /// The replica that leads the first group in the highest term.
    pub fn leader(&self) -> Option<Site> {
        let statuses = self.replicas.iter().map(|&site| (site, self.status(site)));
        let leaders = statuses.filter(|(_, status)| status.state == ReplicaState::Leader);
        leaders.max_by_key(|(_, status)| status.term).map(|(site, _)| site)
    }
}
