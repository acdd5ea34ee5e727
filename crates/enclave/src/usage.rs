//! Each tenant's requests and traffic on this host, for billing.
//!
//! The totals are kept in one small file, which is saved now and then, and before they are reported. So a crash loses
//! only counts that nobody has seen. They are no tenant's data and have no anchor: a lost disk takes them with it.

use std::{
    collections::BTreeMap,
    io,
    ops::AddAssign,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_chain::{Digest, TenantId};
use keelbox_machine::{Disk, Machine, Open};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

const FILE: &str = "usage";
const UNFINISHED_FILE: &str = "usage.new";
/// The file is this, a digest of the rest, and the totals in postcard.
const MAGIC: &[u8] = b"keelbox usage 1\n";
/// Room for a million tenants.
const MAX_FILE_BYTES: u64 = 64 << 20;
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// A hung disk holds up neither a report nor a shutdown for longer than this.
const SAVE_DEADLINE: Duration = Duration::from_secs(1);

/// What a tenant's clients have asked for, and the bytes that this took, before TLS.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Traffic {
    pub requests: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, more: Self) {
        self.requests = self.requests.saturating_add(more.requests);
        self.received_bytes = self.received_bytes.saturating_add(more.received_bytes);
        self.sent_bytes = self.sent_bytes.saturating_add(more.sent_bytes);
    }
}

pub type Totals = BTreeMap<TenantId, Traffic>;

/// One tenant's running totals.
#[derive(Default)]
pub(crate) struct Meter([AtomicU64; 3]);

impl Meter {
    pub fn add(&self, Traffic { requests, received_bytes, sent_bytes }: Traffic) {
        for (total, more) in self.0.iter().zip([requests, received_bytes, sent_bytes]) {
            total.fetch_add(more, Relaxed);
        }
    }

    fn read(&self) -> Traffic {
        let [requests, received_bytes, sent_bytes] = self.0.each_ref().map(|total| total.load(Relaxed));
        Traffic { requests, received_bytes, sent_bytes }
    }
}

/// The meters of every tenant that this host has served.
pub struct Usage {
    machine: Machine,
    dir: PathBuf,
    meters: Mutex<BTreeMap<TenantId, Arc<Meter>>>,
    /// What the file holds. Whoever writes the file has the lock.
    saved: Arc<tokio::sync::Mutex<Totals>>,
}

impl Usage {
    /// Goes on from the totals in `dir`, and keeps saving them.
    pub(crate) async fn start(machine: &Machine, dir: &Path) -> Arc<Self> {
        let (disk, path) = (machine.disk.clone(), dir.join(FILE));
        let saved = machine.blocking(move || read(&*disk, &path)).await.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "the usage file cannot be read, so this host's counts start from zero");
            }
            Totals::new()
        });
        let usage = Arc::new(Self {
            machine: machine.clone(),
            dir: dir.to_owned(),
            meters: Mutex::default(),
            saved: Arc::new(saved.clone().into()),
        });
        saved.into_iter().for_each(|(tenant, traffic)| usage.meter(tenant).add(traffic));
        tokio::spawn(usage.clone().keep_saving());
        usage
    }

    async fn keep_saving(self: Arc<Self>) {
        loop {
            sleep(SAVE_INTERVAL).await;
            self.save().await;
        }
    }

    pub(crate) fn meter(&self, tenant: TenantId) -> Arc<Meter> {
        self.meters.lock().entry(tenant).or_default().clone()
    }

    fn totals(&self) -> Totals {
        let meters = self.meters.lock();
        let totals = meters.iter().map(|(tenant, meter)| (*tenant, meter.read()));
        totals.filter(|(_, traffic)| *traffic != Traffic::default()).collect()
    }

    /// Returns the totals, once they are durable or the disk has failed to make them so.
    pub async fn save(&self) -> Totals {
        let save = async {
            let mut saved = self.saved.clone().lock_owned().await;
            let (totals, disk, dir) = (self.totals(), self.machine.disk.clone(), self.dir.clone());
            if totals == *saved {
                return Ok(totals);
            }
            let save =
                move || write(&*disk, &dir, &totals).map(|()| saved.clone_from(&totals)).map(|()| totals);
            self.machine.blocking(save).await
        };
        timeout(SAVE_DEADLINE, save).await.unwrap_or_else(|late| Err(late.into())).unwrap_or_else(|error| {
            tracing::warn!(%error, "the usage file cannot be saved");
            self.totals()
        })
    }
}

fn read(disk: &dyn Disk, path: &Path) -> io::Result<Totals> {
    let mut bytes = vec![0; disk.size(path)?.min(MAX_FILE_BYTES) as usize];
    disk.open(path, Open::Existing)?.read_at(&mut bytes, 0)?;
    let parts = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let body = parts.filter(|(digest, body)| Digest::of(body).0 == **digest).map(|(_, body)| body);
    body.and_then(|body| postcard::from_bytes(body).ok()).ok_or_else(|| io::Error::other("it is damaged"))
}

fn write(disk: &dyn Disk, dir: &Path, totals: &Totals) -> io::Result<()> {
    let body = postcard::to_stdvec(totals).expect("numbers can be encoded");
    let (unfinished, bytes) = (dir.join(UNFINISHED_FILE), [MAGIC, &Digest::of(&body).0, &body].concat());
    let file = disk.open(&unfinished, Open::OrCreate)?;
    file.truncate(0)?;
    file.write_at(&bytes, 0)?;
    file.sync()?;
    disk.rename(&unfinished, &dir.join(FILE))?;
    disk.sync_dir(dir)
}

#[cfg(test)]
mod tests {
    use keelbox_machine::memory::{Loss, MemoryDisk};

    use super::*;

    const TENANT: TenantId = TenantId([7; 16]);
    const TRAFFIC: Traffic = Traffic { requests: 1, received_bytes: 20, sent_bytes: 300 };

    #[tokio::test]
    async fn what_was_reported_survives_a_power_cut_at_any_step_of_the_next_save() {
        for steps in 0..8 {
            let disk = MemoryDisk::new(steps);
            let usage = Usage::start(&disk.machine(), "/".as_ref()).await;
            usage.meter(TENANT).add(TRAFFIC);
            let first = usage.save().await;
            usage.meter(TENANT).add(TRAFFIC);
            disk.stop_after(steps);
            let second = usage.save().await;
            assert_eq!((first[&TENANT], second[&TENANT].sent_bytes), (TRAFFIC, 600));
            let after = disk.copy_after_power_cut(Loss::Random);
            let found = Usage::start(&after.machine(), "/".as_ref()).await.totals();
            assert!(found == second || disk.has_stopped() && found == first, "after {steps} steps");
        }
    }

    #[test]
    fn the_golden_file_opens() {
        let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/usage-1");
        assert_eq!(read(&keelbox_machine::Os, &golden).unwrap(), [(TENANT, TRAFFIC)].into());
    }
}
