//! What a tenant's creator and an enclave say to each other.

use keelbox_chain::{Digest, Head, TenantId, TenantName};
use keelbox_seal::Secret;
use serde::{Deserialize, Serialize};

/// Refused if the host would keep fewer than `copies`, or without `force` if the name is a lost tenant's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Creation {
    pub name: TenantName,
    /// The last tenant to have had the name. The creation follows that one or nothing.
    pub after: Option<TenantId>,
    pub secret: Secret,
    pub quota_bytes: u64,
    pub copies: usize,
    pub force: bool,
}

/// The digest of a request's idempotency key and fields.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RequestId(pub Digest);

impl RequestId {
    /// What fences keep of it. Every administrator can read that, so an enclave takes `asker` from its link's certificate.
    pub fn mark(self, asker: &str) -> Digest {
        Digest(blake3::keyed_hash(&self.0.0, asker.as_bytes()).into())
    }

    pub fn has_made(self, head: &Head, asker: &str) -> bool {
        head.descriptor().origin.is_some_and(|origin| origin.request == self.mark(asker))
    }
}

/// To an owner, from a creator that has found the name taken. The reply comes once the tenant is served, at `head` or later.
/// It has the tenant's secret if that is among the `offered`, or is still the one that `request` made it with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall {
    pub head: Head,
    pub request: Option<RequestId>,
    pub offered: Vec<Secret>,
}

/// The first two are as in a [`HostReport`](super::HostReport).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vacancy {
    pub copies: usize,
    pub has_capacity: bool,
    /// Those that it owns, or is about to.
    pub tenants: usize,
}
