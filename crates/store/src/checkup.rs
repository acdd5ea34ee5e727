//! Whether the host's disk as a whole is failing.
//!
//! Any call that fails or lasts raises the doubt, whatever it was for. It may be one folder's trouble, a bad block or the
//! host's own load, so a trial settles it: a small file of its own is written, synced and read back.

use std::{io, path::Path, pin::pin, time::Duration};

use keelbox_machine::{Disk, Open, is_fault};
use keelbox_seal::Label;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::Store;

const TICK: Duration = Duration::from_millis(500);
/// The disk is failing after this many failed trials in a row.
const FAILED_TRIALS: u32 = 3;
/// It is also failing once a trial has waited for this many ticks in which nothing else was synced. Ticks are counted,
/// and not time, so that a process that was paused does not blame its disk.
const HUNG_TICKS: u32 = 10;
const TRIAL_FILE: &str = "trial";
const TRIAL_BYTES: usize = 4096;

impl Store {
    /// Whether the disk fails or hangs whatever is asked of it. No I/O.
    pub fn is_failing(&self) -> bool {
        *self.0.is_failing.borrow()
    }

    /// Follows [`is_failing`](Self::is_failing).
    pub fn failing(&self) -> watch::Receiver<bool> {
        self.0.is_failing.subscribe()
    }

    /// Keeps [`is_failing`](Self::is_failing) up to date, for as long as the process runs.
    pub async fn check_up(self) {
        let mut failures = 0;
        loop {
            sleep(TICK).await;
            if self.0.gauge.look_for_trouble() || failures > 0 {
                let fault = self.await_trial().await.err().filter(is_fault);
                failures = if fault.is_some() { FAILED_TRIALS.min(failures + 1) } else { 0 };
                if matches!(failures, 0 | FAILED_TRIALS) {
                    self.judge(fault);
                }
            }
        }
    }

    /// Blocking. A host with nothing to write would make no call that fails on a disk which has died or gone read-only.
    /// This one does, and changes nothing.
    pub(crate) fn glance(&self) {
        drop(self.0.disk().open(&self.disk_dir().join(Label::FILE), Open::Existing));
    }

    /// Waits however long it takes, so that a hung disk holds one thread.
    async fn await_trial(&self) -> io::Result<()> {
        let store = self.clone();
        let mut job = pin!(self.machine().blocking(move || try_out(store.0.disk(), store.disk_dir())));
        let mut silent_ticks = 0;
        loop {
            let synced_bytes = self.0.gauge.synced_bytes();
            if let Ok(outcome) = timeout(TICK, &mut job).await {
                return outcome;
            }
            silent_ticks = if self.0.gauge.synced_bytes() == synced_bytes { silent_ticks + 1 } else { 0 };
            if silent_ticks == HUNG_TICKS {
                self.judge(Some(io::Error::other("it is not answering")));
            }
        }
    }

    fn judge(&self, fault: Option<io::Error>) {
        if self.is_failing() != fault.is_some() {
            self.0.is_failing.send_replace(fault.is_some());
            match fault {
                Some(error) => tracing::error!(%error, "the disk is failing"),
                None => tracing::info!("the disk works again"),
            }
        }
    }
}

/// Blocking.
fn try_out(disk: &dyn Disk, dir: &Path) -> io::Result<()> {
    let (path, mut bytes) = (dir.join(TRIAL_FILE), [1; TRIAL_BYTES]);
    let file = disk.open(&path, Open::OrCreate)?;
    let outcome =
        file.write_at(&bytes, 0).and_then(|()| file.sync()).and_then(|()| file.read_at(&mut bytes, 0));
    drop(file);
    outcome.and(disk.remove(&path))
}
