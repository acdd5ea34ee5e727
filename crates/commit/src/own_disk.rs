//! Tells a disk that has much to write from one that has stalled. No I/O.

use std::time::{Duration, Instant};

/// How the owner's disk stands with one generation's commits.
#[derive(Default)]
pub struct OwnDisk {
    /// The longest backlog that the oldest commit has been found in.
    backlog: Duration,
    /// When that last explained a long wait.
    busy_at: Option<Instant>,
}

impl OwnDisk {
    /// Whether it has stalled, with the commit that has waited for it `since` then. A disk has `stall`, and the time that its
    /// `backlog` would take. There is none for a disk that is known to hang.
    pub fn review(
        &mut self,
        since: Option<Instant>,
        backlog: impl FnOnce() -> Option<Duration>,
        stall: Duration,
        now: Instant,
    ) -> bool {
        let waited = now - since.unwrap_or(now);
        if waited < stall / 2 {
            self.backlog = Duration::ZERO;
            return false;
        }
        self.backlog = backlog().map_or(Duration::ZERO, |backlog| backlog.max(self.backlog));
        let has_stalled = waited >= stall + self.backlog;
        self.busy_at = (!has_stalled && self.backlog >= stall / 2).then_some(now);
        has_stalled
    }

    /// What counts of a wait for the holders. Their disks have the same bytes to write, and may be a little slower.
    pub fn excuse(&self, stalled_for: Duration, now: Instant) -> Duration {
        self.busy_at.map_or(stalled_for, |at| stalled_for.min(now - at))
    }
}

/// B3054.
#[test]
#[allow(clippy::disallowed_methods)]
fn only_its_backlog_excuses_a_disk() {
    let (sealed, second) = (Instant::now(), Duration::from_secs(1));
    // The seconds at which the disk, and then the holders, have stalled.
    let stalls = |synced: u32, backlog: &dyn Fn(u32) -> Option<u32>| {
        let (mut disk, stall) = (OwnDisk::default(), 5 * second);
        let verdicts = Vec::from_iter((0..60).map(|at| {
            let (now, since) = (sealed + at * second, (at < synced).then_some(sealed));
            let has_stalled = disk.review(since, || backlog(at).map(|it| it * second), stall, now);
            [has_stalled, disk.excuse(at * second, now) >= stall]
        }));
        [0, 1].map(|which| verdicts.iter().position(|it| it[which]))
    };
    assert_eq!(stalls(60, &|_| Some(0)), [Some(5), Some(5)]);
    assert_eq!(stalls(60, &|_| Some(16)), [Some(21), Some(21)]);
    assert_eq!(stalls(60, &|at| (at < 6).then_some(16)), [Some(6), Some(6)]);
    assert_eq!(stalls(13, &|at| Some(13 - at)), [None, Some(17)]);
    assert_eq!(stalls(1, &|_| Some(16)), [None, Some(5)]);
}
