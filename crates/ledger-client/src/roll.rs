//! Asking a group who may keep a tenant that it has lost, and telling it.

use std::{collections::BTreeSet, time::Duration};

use keelbox_chain::{HostName, RunId, TenantId, TenantName};
use serde::{Deserialize, Serialize};

use crate::{
    Client, Forbidden, ForceId,
    protocol::{Answer, Read, Write},
};

/// The most lost tenants that a host names to one group. A host that keeps more stays unheard.
pub const MAX_KEPT: usize = 16_384;

/// What a host has found by checking all its heads of one group. It replaces the host's last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inventory {
    pub host: HostName,
    /// The group's newest forcing before the check began. `None` if `kept` is cut short.
    pub since: Option<ForceId>,
    /// The living tenants that it has seen, and that the group does not know.
    pub kept: BTreeSet<(TenantName, TenantId)>,
    /// The other hosts that it has heard of, since the group may have lost those too.
    pub others: BTreeSet<HostName>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum About {
    Name(TenantName),
    Keeper(HostName),
    /// Only who is unheard.
    Nothing,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    pub newest: ForceId,
    /// The hosts that have given no inventory since that forcing, and are not revoked.
    pub unheard: BTreeSet<HostName>,
    /// Each with its keeper. Those of a name leave out what the group has again.
    pub kept: Vec<(HostName, TenantName, TenantId)>,
}

impl Client {
    /// From level 9 on. While any host is unheard, one that asks is too, until it has given its own inventory.
    pub async fn roll(&self, group: usize, about: About) -> Roll {
        let asker = self.0.around.config.presence.as_ref().map(|it| it.host.clone());
        let roll = self.read(group, Read::Roll { about, asker }, |answer| match answer {
            Answer::Roll(roll) => Ok(*roll),
            other => Err(other),
        });
        roll.await
    }

    /// For how long `group` has had its leader, and that has heard every living host of the group.
    pub async fn settled_for(&self, group: usize) -> Duration {
        // A run that the leader has never heard is silent from that time.
        let unheard = self.silence(group, &[RunId(self.0.around.machine.random())]).await;
        unheard.into_iter().min().unwrap_or_default()
    }

    /// From level 9 on.
    pub async fn give_inventory(&self, group: usize, inventory: Inventory) -> Result<(), Forbidden> {
        self.mark(group, Write::Inventory(Box::new(inventory))).await.map(drop)
    }
}
