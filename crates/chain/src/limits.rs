//! How much of the fleet a tenant's clients may use at a time. From level 10 on, its fences keep this.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TenantLimits {
    pub requests_per_second: Option<NonZeroU64>,
    /// In and out together.
    pub traffic_bytes_per_second: Option<NonZeroU64>,
    pub connections: Option<NonZeroU64>,
}

impl TenantLimits {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// What an order sets each limit to. One that is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitsChange {
    pub requests_per_second: Option<Option<NonZeroU64>>,
    pub traffic_bytes_per_second: Option<Option<NonZeroU64>>,
    pub connections: Option<Option<NonZeroU64>>,
}

impl LimitsChange {
    pub fn applied_to(&self, old: TenantLimits) -> TenantLimits {
        TenantLimits {
            requests_per_second: self.requests_per_second.unwrap_or(old.requests_per_second),
            traffic_bytes_per_second: self.traffic_bytes_per_second.unwrap_or(old.traffic_bytes_per_second),
            connections: self.connections.unwrap_or(old.connections),
        }
    }

    /// Whether the two differ in a limit that this change sets.
    pub fn concerns(&self, old: TenantLimits, new: TenantLimits) -> bool {
        self.requests_per_second.is_some() && old.requests_per_second != new.requests_per_second
            || self.traffic_bytes_per_second.is_some()
                && old.traffic_bytes_per_second != new.traffic_bytes_per_second
            || self.connections.is_some() && old.connections != new.connections
    }
}
