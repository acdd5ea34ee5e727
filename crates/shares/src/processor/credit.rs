//! When a task may go ahead of a tenant that has had less time, because it came first. No I/O.
//!
//! "Least time first" lays a burst's whole backlog on the busiest tenants, and serves the others one request at a time. In
//! order of arrival everybody waits a little, and is served in batches, which is cheaper. But that order would let a flood
//! delay everyone. So it has two bounds:
//!
//! - The tenant that has had the least time is passed over only until it has waited for [`PATIENCE`].
//! - Whoever goes ahead pays from its [`Credit`], which comes back only while no task waits.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use super::SLICE;

/// The most that the order of arrival adds to a quiet tenant's wait for a slice.
pub(super) const PATIENCE: Duration = Duration::from_millis(8);
/// How long a task may keep its runner, slice after slice, while its tenant has credit.
pub(super) const LONG_TURN: Duration = Duration::from_millis(4);
/// The processor time that a full credit buys. A host's busiest tenant needs most of it in a threefold burst.
pub(super) const FULL: Duration = Duration::from_millis(100);
/// Credit comes back this many times more slowly than calm time passes.
pub(super) const CALM_PER_CREDIT: u32 = 16;

/// How long the queue has been empty, in all.
#[derive(Clone, Copy, Default)]
pub(super) struct Calm(pub Duration);

/// The reading of [`Calm`], in nanoseconds, at which it is full again.
#[derive(Default)]
pub(crate) struct Credit(AtomicU64);

impl Credit {
    pub(super) fn is_left(&self, calm: Calm) -> bool {
        Duration::from_nanos(self.0.load(Relaxed)) < calm.0 + FULL * CALM_PER_CREDIT
    }

    pub(super) fn spend(&self, time: Duration, calm: Calm) {
        if !time.is_zero() {
            self.0.fetch_max(calm.0.as_nanos() as u64, Relaxed);
            self.0.fetch_add((time * CALM_PER_CREDIT).as_nanos() as u64, Relaxed);
        }
    }
}

/// On what terms a task gets a runner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Terms {
    /// One slice, for the tenant that has had the least time.
    Fair,
    /// A long turn, for the task that came first among those whose tenants have credit.
    OnCredit {
        /// Another tenant is kept waiting for it, for long enough to notice.
        delays_another: bool,
    },
    /// One slice, for a task that [has waited too long](super::overdue).
    Overdue,
}

impl Terms {
    /// `fairest` is how long the tenant that has had the least time has waited. `first` is the same for the task that came first
    /// among those with credit, unless the fairest came before it.
    pub fn choose(fairest: Duration, first: Option<IsFairest>) -> Self {
        match first {
            Some(IsFairest(is_fairest)) if fairest < PATIENCE => {
                Self::OnCredit { delays_another: !is_fairest && fairest > SLICE }
            }
            _ => Self::Fair,
        }
    }

    /// How long the task may keep its runner. It always gets one slice.
    pub fn length(self) -> Duration {
        if matches!(self, Self::OnCredit { .. }) { LONG_TURN } else { Duration::ZERO }
    }

    /// The credit that a turn of this length costs.
    pub fn price(self, took: Duration) -> Duration {
        match self {
            Self::Fair | Self::Overdue => Duration::ZERO,
            Self::OnCredit { delays_another: true } => took,
            Self::OnCredit { delays_another: false } => took.saturating_sub(SLICE),
        }
    }
}

/// Whether a task's tenant is the one that has had the least time.
pub(super) struct IsFairest(pub bool);
