//! A limit on bytes a second, shared by many tasks.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// How far unused time may be saved up, so that timers that fire late do not lower the rate.
const BURST: Duration = Duration::from_millis(10);

pub(crate) struct Pace {
    bytes_per_second: u64,
    free_at: Mutex<Instant>,
}

impl Pace {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, free_at: Mutex::new(Instant::now()) }
    }

    /// Waits for the turn of `bytes`.
    pub async fn take(&self, bytes: u64) {
        let (now, cost) =
            (Instant::now(), Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64));
        let turn = {
            let mut free_at = self.free_at.lock();
            let turn = now.checked_sub(BURST).unwrap_or(now).max(*free_at);
            *free_at = turn + cost;
            turn
        };
        if turn > now {
            sleep_until(turn).await;
        }
    }
}
