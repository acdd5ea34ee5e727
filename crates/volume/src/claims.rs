//! The room that is set aside for single large writes, which are admitted whole and arrive piece by piece.
//!
//! A claim is granted only if it fits beside the tenant's others. It lasts, however slow the fleet is, until its run says that it
//! needs less. Claims are kept only in memory, so a run tells each new connection what it holds.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use keelbox_chain::TenantId;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::{layout::VolumeId, protocol::Verdict};

/// A run has this long to connect again: from the end of its connection, and from when another has found the owner.
const RETURN: Duration = Duration::from_secs(3);

/// Those of all a host's tenants. There are seldom any.
#[derive(Default)]
pub struct AllClaims(Mutex<Vec<Claim>>);

struct Claim {
    tenant: TenantId,
    volume: VolumeId,
    bytes: u64,
    connection: Weak<Claims>,
    /// When that began, and ended.
    since: Instant,
    left: Option<Instant>,
}

/// A tenant's claims, for one of its connections.
pub struct Claims {
    all: Arc<AllClaims>,
    tenant: TenantId,
    began: Instant,
}

impl Claims {
    pub fn new(all: Arc<AllClaims>, tenant: TenantId) -> Arc<Self> {
        Arc::new(Self { all, tenant, began: Instant::now() })
    }

    /// This volume's bytes, and those of all the others.
    pub fn bytes(&self, volume: VolumeId) -> (u64, u64) {
        self.count(&self.standing(), volume)
    }

    /// Sets `bytes` aside, counting those that the volume has already. The quota leaves `left_bytes`. If the connection
    /// `resumes` a session, other runs may have yet to.
    pub fn make(self: &Arc<Self>, volume: VolumeId, bytes: u64, left_bytes: u64, resumes: bool) -> Verdict {
        let all = &mut *self.standing();
        let (own_bytes, other_bytes) = self.count(all, volume);
        let Some(spare_bytes) = left_bytes.checked_sub(bytes) else { return Verdict::NoRoom };
        if spare_bytes < other_bytes || resumes && self.began.elapsed() < RETURN {
            return Verdict::Later;
        }
        self.put(all, volume, bytes.max(own_bytes));
        Verdict::Granted
    }

    /// The run's word on what it still needs.
    pub fn hold(self: &Arc<Self>, volume: VolumeId, bytes: u64) {
        self.put(&mut self.standing(), volume, bytes);
    }

    fn put(self: &Arc<Self>, all: &mut Vec<Claim>, volume: VolumeId, bytes: u64) {
        let (tenant, connection) = (self.tenant, Arc::downgrade(self));
        let is_its = |it: &Claim| (it.tenant, it.volume) == (tenant, volume);
        // A connection that its run has given up may still be delivering what it said before.
        if !all.iter().any(|it| is_its(it) && it.since > self.began) {
            all.retain(|it| !is_its(it));
            all.extend((bytes > 0).then_some(Claim {
                tenant,
                volume,
                bytes,
                connection,
                since: self.began,
                left: None,
            }));
        }
    }

    fn standing(&self) -> MutexGuard<'_, Vec<Claim>> {
        let mut all = self.all.0.lock();
        all.retain(|it| it.left.is_none_or(|left| left.elapsed() < RETURN));
        all
    }

    fn count(&self, all: &[Claim], volume: VolumeId) -> (u64, u64) {
        let ours = all.iter().filter(|it| it.tenant == self.tenant);
        ours.fold((0, 0), |(own, others), it| match it.volume == volume {
            true => (own + it.bytes, others),
            false => (own, others + it.bytes),
        })
    }
}

impl Drop for Claims {
    fn drop(&mut self) {
        let all = &mut *self.standing();
        let orphans = all.iter_mut().filter(|it| it.connection.strong_count() == 0);
        orphans.for_each(|it| _ = it.left.get_or_insert_with(Instant::now));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const ONE: VolumeId = VolumeId([0; 4]);
    const OTHER: VolumeId = VolumeId([1; 4]);

    /// B3302.
    #[tokio::test(start_paused = true)]
    async fn the_same_room_is_given_once_and_only_the_quota_refuses() {
        let all = Arc::<AllClaims>::default();
        let [one, other, stranger] = [1, 1, 2].map(|it| Claims::new(all.clone(), TenantId([it; _])));
        assert_eq!(one.make(ONE, 70, 100, false), Verdict::Granted);
        assert_eq!(one.make(ONE, 60, 100, false), Verdict::Granted);
        assert_eq!(stranger.make(OTHER, 70, 100, false), Verdict::Granted);
        advance(100 * RETURN).await;
        assert_eq!(other.make(OTHER, 31, 100, false), Verdict::Later);
        assert_eq!(other.make(OTHER, 101, 100, false), Verdict::NoRoom);
        one.hold(ONE, 69);
        assert_eq!(other.make(OTHER, 31, 100, false), Verdict::Granted);
        assert_eq!(one.bytes(ONE), (69, 31));
    }

    #[tokio::test(start_paused = true)]
    async fn a_run_has_time_to_connect_again() {
        let all = Arc::<AllClaims>::default();
        let [one, other] = [(); 2].map(|()| Claims::new(all.clone(), TenantId([1; _])));
        assert_eq!(other.make(OTHER, 70, 100, true), Verdict::Later);
        one.hold(ONE, 70);
        advance(RETURN).await;
        drop(one);
        advance(RETURN / 2).await;
        assert_eq!(other.make(OTHER, 70, 100, true), Verdict::Later);
        advance(RETURN / 2).await;
        assert_eq!(other.make(OTHER, 70, 100, true), Verdict::Granted);
    }
}
