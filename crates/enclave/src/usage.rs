//! Each tenant's requests and traffic on this host, for billing.
//!
//! The totals are kept in one small file, which is saved now and then, and before they are reported. So a crash loses
//! only counts that nobody has seen. They are no tenant's data and have no anchor: a lost disk takes those with it too.
//!
//! A host may make its counts too low, and never too high. The file is tagged with a key of this host's enclave, and names
//! the counter that it continues. Whoever adds counters up believes each once, however many copies of it there are.

use std::{
    collections::BTreeMap,
    io,
    ops::{AddAssign, Sub},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_chain::{Owner, RunId, TenantId};
use keelbox_machine::Machine;
use keelbox_seal::{Keyring, TaggedFile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::vouchers::Vouchers;

const FILE: &str = "usage";
/// The file is this, a tag on the rest, and a [`Stored`] in postcard.
const MAGIC: &[u8] = b"keelbox usage 2\n";
const KEY_CONTEXT: &str = "keelbox usage key v1";
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// A hung disk holds up neither a report nor a shutdown for longer than this.
pub(crate) const SAVE_DEADLINE: Duration = Duration::from_secs(1);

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

impl Sub for Traffic {
    type Output = Self;

    fn sub(self, part: Self) -> Self {
        Self {
            requests: self.requests.saturating_sub(part.requests),
            received_bytes: self.received_bytes.saturating_sub(part.received_bytes),
            sent_bytes: self.sent_bytes.saturating_sub(part.sent_bytes),
        }
    }
}

pub type Totals = BTreeMap<TenantId, Traffic>;

/// It rises with any of the counts.
pub fn sum_of(totals: &Totals) -> u128 {
    totals.values().flat_map(|it| [it.requests, it.received_bytes, it.sent_bytes]).map(u128::from).sum()
}

/// Merges two readings of one counter.
pub fn keep_highest(highest: &mut Totals, other: Totals) {
    for (tenant, traffic) in other {
        let highest = highest.entry(tenant).or_default();
        *highest = Traffic {
            requests: highest.requests.max(traffic.requests),
            received_bytes: highest.received_bytes.max(traffic.received_bytes),
            sent_bytes: highest.sent_bytes.max(traffic.sent_bytes),
        };
    }
}

/// What one host has counted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// The run that started these totals from zero.
    pub counter: RunId,
    pub totals: Totals,
}

/// The second part once held counts that came from a file with no tag. A host can make those up, so they are never billed.
type Stored = (Counts, Totals);

/// One tenant's running totals.
pub struct Meter {
    pub(crate) tenant: TenantId,
    totals: [AtomicU64; 3],
}

impl Meter {
    pub fn add(&self, Traffic { requests, received_bytes, sent_bytes }: Traffic) {
        for (total, more) in self.totals.iter().zip([requests, received_bytes, sent_bytes]) {
            if more > 0 {
                total.fetch_add(more, Relaxed);
            }
        }
    }

    pub(crate) fn read(&self) -> Traffic {
        let [requests, received_bytes, sent_bytes] = self.totals.each_ref().map(|total| total.load(Relaxed));
        Traffic { requests, received_bytes, sent_bytes }
    }
}

/// The meters of every tenant that this host has served.
pub struct Usage {
    pub vouchers: Vouchers,
    machine: Machine,
    file: TaggedFile,
    counter: RunId,
    /// What the file held when this process started.
    inherited: Totals,
    meters: Mutex<BTreeMap<TenantId, Arc<Meter>>>,
    /// What the file holds. Whoever writes the file has the lock.
    saved: Arc<tokio::sync::Mutex<Counts>>,
}

impl Usage {
    /// Goes on from the totals in `dir`.
    pub(crate) async fn start(machine: &Machine, dir: &Path, keys: &Keyring, me: &Owner) -> Arc<Self> {
        let key = keys.own_key(KEY_CONTEXT);
        let file = TaggedFile { disk: machine.disk.clone(), path: dir.join(FILE), magic: MAGIC, key };
        let (run, found) = (me.run, file.clone());
        let saved = machine.blocking(move || read(&found)).await.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "the usage file cannot be read, so this host's counts start from zero");
            }
            Counts { counter: run, totals: Totals::new() }
        });
        let usage = Arc::new(Self {
            vouchers: Vouchers::new(machine, dir, keys, &me.host),
            machine: machine.clone(),
            file,
            counter: saved.counter,
            inherited: saved.totals.clone(),
            meters: Mutex::default(),
            saved: Arc::new(saved.clone().into()),
        });
        saved.totals.into_iter().for_each(|(tenant, traffic)| usage.meter(tenant).add(traffic));
        usage
    }

    /// Adds what the process before this one has counted since this one read the file.
    pub(crate) fn add_predecessors(&self, Counts { counter, totals }: Counts) {
        for (tenant, traffic) in totals.into_iter().filter(|_| counter == self.counter) {
            self.meter(tenant).add(traffic - self.inherited.get(&tenant).copied().unwrap_or_default());
        }
    }

    pub(crate) async fn keep_saving(self: Arc<Self>) {
        loop {
            sleep(SAVE_INTERVAL).await;
            self.save().await;
        }
    }

    pub fn meter(&self, tenant: TenantId) -> Arc<Meter> {
        self.meters
            .lock()
            .entry(tenant)
            .or_insert_with(|| Arc::new(Meter { tenant, totals: Default::default() }))
            .clone()
    }

    pub(crate) fn counts(&self) -> Counts {
        let meters = self.meters.lock();
        let totals = meters.iter().map(|(tenant, meter)| (*tenant, meter.read()));
        let totals = totals.filter(|(_, traffic)| *traffic != Traffic::default()).collect();
        Counts { counter: self.counter, totals }
    }

    /// Returns the counts, once they are durable or the disk has failed to make them so.
    pub async fn save(&self) -> Counts {
        let save = async {
            let mut saved = self.saved.clone().lock_owned().await;
            let (counts, file) = (self.counts(), self.file.clone());
            if counts == *saved {
                return Ok(counts);
            }
            let save = move || {
                file.write(&(&counts, Totals::new())).map(|()| saved.clone_from(&counts)).map(|()| counts)
            };
            self.machine.blocking(save).await
        };
        timeout(SAVE_DEADLINE, save).await.unwrap_or_else(|late| Err(late.into())).unwrap_or_else(|error| {
            tracing::warn!(%error, "the usage file cannot be saved");
            self.counts()
        })
    }
}

fn read(file: &TaggedFile) -> io::Result<Counts> {
    file.decode(&file.bytes()?).map(|(counts, _): Stored| counts)
}

#[cfg(test)]
mod tests {
    use keelbox_machine::memory::{Loss, MemoryDisk};

    use super::*;

    const TENANT: TenantId = TenantId([7; 16]);
    const TRAFFIC: Traffic = Traffic { requests: 1, received_bytes: 20, sent_bytes: 300 };

    const RUN: RunId = RunId([9; 16]);

    fn keys(host: &str) -> Keyring {
        Keyring::from_bytes([3; 32], host)
    }

    async fn start(disk: &MemoryDisk) -> Arc<Usage> {
        let me = Owner { host: "host".parse().unwrap(), run: RUN, address: String::new() };
        Usage::start(&disk.machine(), "/".as_ref(), &keys("host"), &me).await
    }

    #[tokio::test]
    async fn what_was_reported_survives_a_power_cut_at_any_step_of_the_next_save() {
        for steps in 0..8 {
            let disk = MemoryDisk::new(steps);
            let usage = start(&disk).await;
            usage.meter(TENANT).add(TRAFFIC);
            let first = usage.save().await;
            usage.meter(TENANT).add(TRAFFIC);
            disk.stop_after(steps);
            let second = usage.save().await;
            assert_eq!((first.totals[&TENANT], second.totals[&TENANT].sent_bytes), (TRAFFIC, 600));
            let after = disk.copy_after_power_cut(Loss::Random);
            let found = start(&after).await.counts();
            assert!(found == second || disk.has_stopped() && found == first, "after {steps} steps");
        }
    }

    #[test]
    fn only_a_tagged_golden_file_is_believed_and_only_on_its_own_host() {
        let open = |file: &str, host: &str| {
            let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden").join(file);
            let key = keys(host).own_key(KEY_CONTEXT);
            read(&TaggedFile { disk: Machine::os().disk, path: golden, magic: MAGIC, key })
        };
        assert!(open("usage-1", "host").is_err(), "it has no tag");
        let counts = Counts { counter: RunId([1; 16]), totals: Totals::from([(TENANT, TRAFFIC)]) };
        assert_eq!(open("usage-2", "host").unwrap(), counts);
        assert!(open("usage-2", "other").is_err());
    }
}
