//! What a tenant's creator and an enclave say to each other.

use std::time::Duration;

use keelbox_chain::{Digest, Head, TenantId, TenantName};
use keelbox_ledger_client::LedgerTime;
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
    /// For how long a key fetches the secret of the tenant that it made. Keys can be guessed, so whoever steals a
    /// provisioner's file can fetch the secrets of this much of its past.
    pub const GIVES_SECRET_FOR: Duration = Duration::from_secs(24 * 3600);

    /// `now` must be no earlier than the request's arrival. A host can only make an id's date too early, and an id of
    /// a release before 0.8.0 has none.
    pub fn still_gives_secret(tenant: TenantId, now: LedgerTime) -> bool {
        let created = tenant.created_after(now.as_millis()).map(LedgerTime::from_millis);
        created.is_some_and(|created| now < created + Self::GIVES_SECRET_FOR)
    }

    /// For a creation with no key, which continues `source` under its name. No key's fields begin with a zero byte.
    pub fn continuing(source: TenantId) -> Self {
        Self(Digest::of(&[b"\0continues", &source.0[..]].concat()))
    }

    /// Whether the creation that is the fence of `made` says that it continues `source`.
    pub fn continues(made: &Head, source: TenantId) -> bool {
        let asker = made.fence.fence().and_then(|fence| fence.asked_by.as_ref());
        asker.is_some_and(|asker| Self::continuing(source).has_made(made, asker.as_str()))
    }

    /// What fences keep of it. Every administrator can read that, so an enclave takes `asker` from its link's certificate.
    pub fn mark(self, asker: &str) -> Digest {
        Digest(blake3::keyed_hash(&self.0.0, asker.as_bytes()).into())
    }

    pub fn has_made(self, head: &Head, asker: &str) -> bool {
        head.descriptor().origin.is_some_and(|origin| origin.request == self.mark(asker))
    }
}

/// To an owner, from a creator that has found the name taken. The reply comes once the tenant is served, at `head` or later.
/// It has the tenant's secret if that is among the `offered`, or if `request` has lately made the tenant with it.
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

#[test]
fn a_key_gives_the_secret_for_a_day_and_never_that_of_an_undated_tenant() {
    let (made, day) = (1_800_000_000_000, 24 * 3600 * 1000);
    let gives = |tenant, now| RequestId::still_gives_secret(tenant, LedgerTime::from_millis(now));
    let tenant = TenantId::dated([7; 16], made);
    assert_eq!([made, made + day - 1, made + day].map(|now| gives(tenant, now)), [true, true, false]);
    assert!(!gives(TenantId([7; 16]), made));
}
