//! The room that is set aside for single large writes, which are admitted whole and arrive piece by piece.
//!
//! A tenant's claims together never pass what its quota leaves. They are kept only in memory: an owner that has
//! forgotten one may give that room again, which overdraws the quota.

use std::{sync::Arc, time::Duration};

use keelbox_chain::TenantId;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::{
    layout::VolumeId,
    protocol::{MAX_RUN_BYTES, Verdict},
};

/// A write that has stood still for this long was cut short.
const PATIENCE: Duration = Duration::from_secs(5);
/// A smaller change is no sign that the write goes on.
const HEADWAY_BYTES: u64 = MAX_RUN_BYTES as u64 / 2;

/// Those of all a host's tenants. There are seldom any.
#[derive(Default)]
pub struct AllClaims(Mutex<Vec<Claim>>);

struct Claim {
    tenant: TenantId,
    volume: VolumeId,
    /// Those that are still to come.
    bytes: u64,
    moved: Instant,
    /// The last change that has been counted. A transaction may be run again.
    change: u64,
}

/// One tenant's.
#[derive(Clone)]
pub struct Claims {
    pub all: Arc<AllClaims>,
    pub tenant: TenantId,
}

impl Claims {
    /// This volume's bytes, and those of all the others.
    pub fn bytes(&self, volume: VolumeId) -> (u64, u64) {
        self.count(&self.standing(), volume)
    }

    /// Sets `bytes` aside, counting those that the volume has already. The quota leaves `left_bytes`.
    pub fn make(&self, volume: VolumeId, bytes: u64, left_bytes: u64) -> Verdict {
        let mut all = self.standing();
        let (own_bytes, other_bytes) = self.count(&all, volume);
        match left_bytes.checked_sub(bytes) {
            None => return Verdict::NoRoom,
            Some(spare_bytes) if spare_bytes < other_bytes => return Verdict::Later,
            Some(_) if bytes <= own_bytes => return Verdict::Granted,
            Some(_) => {}
        }
        let tenant = self.tenant;
        all.retain(|it| (it.tenant, it.volume) != (tenant, volume));
        all.push(Claim { tenant, volume, bytes, moved: Instant::now(), change: 0 });
        Verdict::Granted
    }

    /// A change has written `bytes`.
    pub fn note_arrival(&self, volume: VolumeId, change: u64, bytes: u64) {
        let mut all = self.standing();
        let own = all.iter_mut().find(|it| (it.tenant, it.volume) == (self.tenant, volume));
        let Some(claim) = own.filter(|it| it.change != change) else { return };
        // The run has asked for the keys of its extents too.
        (claim.bytes, claim.change) = (claim.bytes.saturating_sub(bytes + bytes / 64), change);
        if bytes >= HEADWAY_BYTES {
            claim.moved = Instant::now();
        }
    }

    fn standing(&self) -> MutexGuard<'_, Vec<Claim>> {
        let mut all = self.all.0.lock();
        all.retain(|it| it.bytes > 0 && it.moved.elapsed() < PATIENCE);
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

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MIB: u64 = 1 << 20;
    const ONE: VolumeId = VolumeId([0; 4]);
    const OTHER: VolumeId = VolumeId([1; 4]);

    fn claims(all: &Arc<AllClaims>, tenant: u8) -> Claims {
        Claims { all: all.clone(), tenant: TenantId([tenant; _]) }
    }

    /// B3302.
    #[tokio::test(start_paused = true)]
    async fn the_same_room_is_given_once_and_only_the_quota_refuses() {
        let all = Arc::default();
        let (ours, theirs) = (claims(&all, 1), claims(&all, 2));
        assert_eq!(ours.make(ONE, 70 * MIB, 100 * MIB), Verdict::Granted);
        assert_eq!(ours.make(ONE, 70 * MIB, 100 * MIB), Verdict::Granted);
        assert_eq!(theirs.make(OTHER, 70 * MIB, 100 * MIB), Verdict::Granted);
        assert_eq!(ours.make(OTHER, 31 * MIB, 100 * MIB), Verdict::Later);
        assert_eq!(ours.make(OTHER, 101 * MIB, 100 * MIB), Verdict::NoRoom);
        assert_eq!(ours.make(OTHER, 30 * MIB, 100 * MIB), Verdict::Granted);
        (0..2).for_each(|_| ours.note_arrival(ONE, 1, 64 * MIB));
        assert_eq!(ours.bytes(ONE), (5 * MIB, 30 * MIB));
    }

    #[tokio::test(start_paused = true)]
    async fn a_claim_lasts_only_while_its_write_goes_on() {
        let ours = claims(&Arc::default(), 1);
        ours.make(ONE, 70 * MIB, 100 * MIB);
        for (change, bytes) in [(1, MIB), (2, MIB), (3, 4096)] {
            advance(PATIENCE * 3 / 4).await;
            assert_eq!(ours.make(OTHER, 70 * MIB, 100 * MIB), Verdict::Later);
            ours.note_arrival(ONE, change, bytes);
        }
        advance(PATIENCE / 4).await;
        assert_eq!(ours.make(OTHER, 70 * MIB, 100 * MIB), Verdict::Granted);
    }
}
