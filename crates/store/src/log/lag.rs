//! How long this host takes to make a commit durable, by which placement tells a slow disk.

use std::time::Duration;

use keelbox_machine::Load;
use tokio::time::Instant;

use super::{INTERVAL, Log, Shared};

/// A disk that moves the process's own bytes at this rate is busy, and not slow.
const BUSY_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// A folder's sync that lasts longer than this is a hang, which may be that folder's alone.
const HUNG: Duration = Duration::from_secs(5);

/// How long an append takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lag {
    pub whole: Duration,
    /// The part that the process's own reads and syncs do not account for.
    pub unexplained: Duration,
    /// When the append ended, or now if one is under way. `None` if there has been none lately.
    pub measured_at: Option<Instant>,
}

/// The commits that pass the log by, and are synced in their folders.
#[derive(Clone, Copy, Default)]
pub(super) struct FolderSyncs {
    /// When the first began, and at what load, of those since the last that ended.
    under_way: Option<(Instant, Load)>,
    last: Lag,
}

struct Timed(Log, Instant, Load);

impl Drop for Timed {
    fn drop(&mut self) {
        let Self(Log(log), began, load) = self;
        let last = log.lag_since(*began, *load);
        *log.folder_syncs.lock() = FolderSyncs { under_way: None, last };
    }
}

impl Log {
    /// The lag of the appends, or if there have been none lately, of the commits that are synced in their folders.
    pub fn lag(&self) -> Lag {
        let (appends, FolderSyncs { under_way, last }) = (self.append_lag(), *self.0.folder_syncs.lock());
        if appends.measured_at.is_some() {
            return appends;
        }
        self.0.longer_of(under_way.filter(|(began, _)| began.elapsed() < HUNG), last)
    }

    /// Times a commit that is synced in its folder, until the result is dropped.
    pub fn time_folder_sync(&self) -> impl Send + use<> {
        let (began, load) = (Instant::now(), self.0.store.0.gauge.load());
        self.0.folder_syncs.lock().under_way.get_or_insert((began, load));
        Timed(self.clone(), began, load)
    }

    fn append_lag(&self) -> Lag {
        let (load_before, last) = (*self.0.load_before.lock(), *self.0.last_append.lock());
        self.0.longer_of(self.0.overlap.busy_since().map(|since| (since, load_before)), last)
    }
}

impl Shared {
    /// How long the sync that is `under_way` has taken so far, or the `last` one took if that is longer and recent.
    fn longer_of(&self, under_way: Option<(Instant, Load)>, last: Lag) -> Lag {
        let now = under_way.map(|(began, load)| self.lag_since(began, load)).unwrap_or_default();
        if last.measured_at.is_none_or(|ended| ended.elapsed() >= INTERVAL) {
            return now;
        }
        Lag {
            whole: now.whole.max(last.whole),
            unexplained: now.unexplained.max(last.unexplained),
            measured_at: now.measured_at.max(last.measured_at),
        }
    }

    pub(super) fn lag_since(&self, began: Instant, load: Load) -> Lag {
        let (whole, bytes) = (began.elapsed(), self.store.0.gauge.load().bytes_since(load));
        Lag {
            whole,
            unexplained: whole.saturating_sub(Duration::from_secs_f64(bytes as f64 / BUSY_BYTES_PER_SECOND)),
            measured_at: Some(began + whole),
        }
    }
}
