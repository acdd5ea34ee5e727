//! Whether the host's disk is failing, as a whole or in some tenant's folder.
//!
//! Any call that fails or lasts raises the doubt, whatever it was for. It may be one folder's trouble, a bad block or the
//! host's own load, so a trial settles it: a small file of its own is written, synced and read back. A call that outlasts
//! trial after trial is not waiting for the load, which they would share.

use std::{collections::BTreeSet, io, path::Path, pin::pin, time::Duration};

use keelbox_chain::TenantName;
use keelbox_machine::{Call, Disk, Open, is_fault};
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
/// and not time, so that a process that was paused does not blame its disk. A folder hangs once a call to it has
/// outlasted this many trials, which are a tick apart.
const HUNG_TICKS: u32 = 10;
/// A call may outlast one more trial for each so many bytes that it moves.
const BYTES_PER_TICK: u64 = 2 << 20;
const TRIAL_FILE: &str = "trial";
const TRIAL_BYTES: usize = 4096;
/// No folder has this name.
const ABSENT_DIR: &str = "absent";

/// What is wrong with a host's disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ailments {
    /// It fails or hangs whatever is asked of it.
    pub is_failing: bool,
    pub hung_folders: BTreeSet<TenantName>,
}

impl Ailments {
    pub fn affect(&self, name: &TenantName) -> bool {
        self.is_failing || self.hung_folders.contains(name)
    }
}

impl Store {
    /// Whether the disk fails or hangs whatever is asked of it. No I/O.
    pub fn is_failing(&self) -> bool {
        self.0.ailments.borrow().is_failing
    }

    /// How long a disk that is only busy may need for what waits for it, a commit of this tenant's included. `None` if
    /// it has been found to hang or fail. No I/O.
    pub fn backlog_time(&self, name: &TenantName) -> Option<Duration> {
        let load = self.0.gauge.load();
        let bytes = self.buffered_bytes().max(load.bytes_since(load));
        (!self.0.ailments.borrow().affect(name)).then(|| TICK.mul_f64(bytes as f64 / BYTES_PER_TICK as f64))
    }

    /// No I/O.
    pub fn ailments(&self) -> watch::Receiver<Ailments> {
        self.0.ailments.subscribe()
    }

    /// Keeps the [`ailments`](Self::ailments) up to date, for as long as the process runs.
    pub async fn check_up(self) {
        tokio::join!(self.try_when_in_doubt(), self.prod_when_idle());
    }

    async fn try_when_in_doubt(&self) {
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
            self.judge_folders();
        }
    }

    /// Blocking. A host with nothing to write would make no call that fails on a disk which has died or gone read-only.
    /// This one does, and changes nothing.
    pub(crate) fn glance(&self) {
        drop(self.0.disk().open(&self.disk_dir().join(Label::FILE), Open::Existing));
    }

    /// Nor would it make one that hangs. A removal waits for a frozen filesystem before it finds that there is nothing to
    /// remove, and a sync waits for the drive though it has nothing to write.
    async fn prod_when_idle(&self) {
        loop {
            let (store, synced_bytes) = (self.clone(), self.0.gauge.synced_bytes());
            sleep(TICK * HUNG_TICKS).await;
            if self.0.gauge.synced_bytes() == synced_bytes {
                let prod = move || {
                    let (disk, dir) = (store.0.disk(), store.disk_dir());
                    drop(disk.remove_dir(&dir.join(ABSENT_DIR)));
                    drop(disk.open(&dir.join(Label::FILE), Open::Existing).and_then(|label| label.sync()));
                };
                self.machine().blocking(prod).await;
            }
        }
    }

    /// Waits however long it takes, so that a hung disk holds one thread.
    async fn await_trial(&self) -> io::Result<()> {
        let store = self.clone();
        let trial = move || store.0.gauge.race(|| try_out(store.0.disk(), store.disk_dir()));
        let mut job = pin!(self.machine().blocking(trial));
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
            self.0.ailments.send_modify(|ailments| ailments.is_failing = fault.is_some());
            match fault {
                Some(error) => tracing::error!(%error, "the disk is failing"),
                None => tracing::info!("the disk works again"),
            }
        }
    }

    fn judge_folders(&self) {
        let hangs =
            |call: &&Call| u64::from(call.lost_races) >= u64::from(HUNG_TICKS) + call.bytes / BYTES_PER_TICK;
        let tenant_of = |call: &Call| -> Option<TenantName> {
            call.path.strip_prefix(&self.0.tenants_dir).ok()?.iter().next()?.to_str()?.parse().ok()
        };
        let hung = BTreeSet::from_iter(self.0.gauge.stragglers().iter().filter(hangs).filter_map(tenant_of));
        let before = self.0.ailments.borrow().hung_folders.clone();
        if hung != before {
            hung.difference(&before).for_each(|tenant| tracing::error!(%tenant, "its folder hangs"));
            before.difference(&hung).for_each(|tenant| tracing::info!(%tenant, "its folder answers again"));
            self.0.ailments.send_modify(|ailments| ailments.hung_folders = hung);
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
