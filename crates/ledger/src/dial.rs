//! Where any thread reads this replica's time, without a lock.
//!
//! The replica's clock sets it, and between two settings it runs on the monotonic clock. Whatever it is set to:
//!
//! - no `earliest` is past the **horizon**, which is [`LEAD`] after a time that the log has committed;
//! - no `latest` is before an `earliest` of this start or of an earlier one, whose disk may be lost. A start applies all
//!   that is committed before it says anything, and takes that horizon as said.
//!
//! So nothing is taken back, and yet a clock that jumps ahead binds its replica only until the horizon has passed.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicI64, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use keelbox_ledger_client::{MAX_DOUBT, Reading};
use keelbox_machine::Machine;
use tokio::time::Instant;

use crate::LedgerTime;

/// How far the horizon is past the log's time. It covers the pause between an idle leader's entries, or an election.
pub(crate) const LEAD: Duration = Duration::from_secs(1);

/// How long after its check has run out an estimate still judges deadlines. Hosts date writes until the doubt is too
/// wide, and for a second after that. If one of those were declined, its tenant would stop until there was a leader.
const JUDGES_UNCHECKED: Duration = MAX_DOUBT.saturating_mul(2);

pub(crate) struct Dial {
    machine: Machine,
    /// When it began to say anything.
    began: OnceLock<Instant>,
    /// The estimate for that moment, in microseconds since 1970.
    origin_micros: AtomicI64,
    horizon_millis: AtomicU64,
    said_millis: AtomicU64,
    /// For how long after `began` the estimate may judge deadlines.
    judges_micros: AtomicI64,
}

/// What the clock has worked out.
pub(crate) struct Setting {
    pub at: Instant,
    pub estimate: Duration,
    /// The log's time.
    pub logged: LedgerTime,
    pub checked_until: Option<Instant>,
}

impl Dial {
    pub fn new(machine: Machine) -> Self {
        Self {
            machine,
            began: OnceLock::new(),
            origin_micros: 0.into(),
            horizon_millis: 0.into(),
            said_millis: 0.into(),
            judges_micros: 0.into(),
        }
    }

    /// One caller at a time. The first setting's `logged` must cover all that was committed before this start.
    pub fn set(&self, Setting { at, estimate, logged, checked_until }: Setting) {
        let (began, horizon) = (self.began.get().copied().unwrap_or(at), (logged + LEAD).as_millis());
        self.origin_micros.store(estimate.as_micros() as i64 - micros_between(began, at), SeqCst);
        let judges_micros = checked_until.map(|until| micros_between(began, until + JUDGES_UNCHECKED));
        self.judges_micros.store(judges_micros.unwrap_or(-1), SeqCst);
        // An estimate that may have jumped must not follow the horizon while it waits to be put right.
        if checked_until > Some(at) {
            self.horizon_millis.store(horizon, SeqCst);
        }
        self.began.get_or_init(|| {
            self.said_millis.store(horizon, SeqCst);
            began
        });
    }

    /// What this replica takes the time to be, which binds it to nothing.
    pub fn estimate(&self) -> Option<LedgerTime> {
        let micros = self.age_micros()? + self.origin_micros.load(SeqCst);
        Some(LedgerTime::from_millis(micros.max(0) as u64 / 1000))
    }

    pub fn read(&self) -> Reading {
        let Some(estimate) = self.estimate() else { return Reading::UNKNOWN };
        let earliest = estimate.min(LedgerTime::from_millis(self.horizon_millis.load(SeqCst)));
        let said = LedgerTime::from_millis(self.said_millis.fetch_max(earliest.as_millis(), SeqCst));
        Reading { earliest, latest: estimate.max(said) }
    }

    /// Whether an anchor with this deadline may be kept. Raft takes whatever one witness keeps, so here a replica does
    /// not rely on a majority to outvote it: each of its clocks must say so, and must have been checked lately.
    pub fn is_in_time(&self, deadline: LedgerTime) -> bool {
        self.age_micros().is_some_and(|age| age <= self.judges_micros.load(SeqCst))
            && self.read().latest <= deadline
            && self.wall_time() <= deadline.since_epoch()
    }

    #[allow(clippy::disallowed_methods, reason = "the ledger's time is made of its replicas' wall clocks")]
    pub fn wall_time(&self) -> Duration {
        self.machine.wall_time().min(LedgerTime::MAX.since_epoch())
    }

    fn age_micros(&self) -> Option<i64> {
        Some(micros_between(*self.began.get()?, Instant::now()))
    }
}

fn micros_between(earlier: Instant, later: Instant) -> i64 {
    later.saturating_duration_since(earlier).as_micros() as i64
}
