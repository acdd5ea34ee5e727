//! Which replicas make up the ledger, and which group holds a tenant's chain.

use keelbox_chain::TenantName;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaAddress {
    pub name: String,
    /// A hint for dialling. The certificate decides who answered.
    pub address: String,
}

/// Sealed into every bundle, so that a host cannot point an enclave at another ledger or the wrong group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerLayout {
    /// Also, as `NAME/GROUP`, where a replica runs one group apart from its others.
    pub replicas: Vec<ReplicaAddress>,
    /// The names of each group's replicas. There is at least one group, and their number never changes.
    pub groups: Vec<Vec<String>>,
}

impl LedgerLayout {
    /// Every replica hears each of its group's hosts. With this many it asks them for a gap of about 2 ms.
    pub const HOSTS_PER_GROUP: usize = 36;

    /// Makes `groups` groups of `group_size` replicas each. Each group's list starts further on, so
    /// that both members and first members are spread evenly. With enough replicas, no two groups share one.
    pub fn spread(replicas: Vec<ReplicaAddress>, groups: usize, group_size: usize) -> Self {
        assert!(groups > 0 && (1..=replicas.len()).contains(&group_size), "an impossible ledger layout");
        let members = |group| {
            let first = group * replicas.len() / groups.min(replicas.len());
            let from_first = replicas.iter().cycle().skip(first % replicas.len());
            from_first.take(group_size).map(|replica| replica.name.clone()).collect()
        };
        Self { groups: (0..groups).map(members).collect(), replicas }
    }

    /// The index of the group that holds this tenant's chain.
    pub fn group_of(&self, tenant: &TenantName) -> usize {
        let hash = blake3::derive_key("keelbox ledger group v1", tenant.as_str().as_bytes());
        let number = u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        (number % self.groups.len() as u64) as usize
    }

    /// Notes that `replica` runs `group` at an address of its own.
    pub fn set_apart(&mut self, group: usize, replica: &str, address: String) {
        self.replicas.push(ReplicaAddress { name: format!("{replica}/{group}"), address });
    }

    /// The address at which `replica` runs `group`, if that is apart from its other groups.
    pub fn apart(&self, group: usize, replica: &str) -> Option<&str> {
        self.address_of(&format!("{replica}/{group}"))
    }

    pub fn address_in(&self, group: usize, replica: &str) -> Option<&str> {
        self.apart(group, replica).or(self.address_of(replica))
    }

    pub fn address_of(&self, replica: &str) -> Option<&str> {
        self.replicas.iter().find(|known| known.name == replica).map(|known| known.address.as_str())
    }
}
