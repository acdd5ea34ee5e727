//! Which of this host's tenants have changed since an archiver last asked, and how far behind the archive is.
//!
//! Writes pay nothing for it: the heads are compared when somebody asks, and not at all until an archiver has.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
    time::Duration,
};

use keelbox_chain::{TenantId, TenantName};
use keelbox_enclave::{
    Enclave, State,
    admin::{ArchiveReply, Cursor, Listed, Mark},
};
use keelbox_ledger_client::{ArchiveId, MAX_ARCHIVES};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, gauge::ConstGauge},
};
use tokio::time::Instant;

use super::archives::Archives;

/// An archiver counts as running for this long after it has said so.
const RUNNING: Duration = Duration::from_secs(10);

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Changes {
    enclave: Enclave,
    archives: Archives,
    table: Arc<Mutex<Table>>,
}

#[derive(Default)]
struct Table {
    /// How often the heads have been compared.
    looks: u64,
    /// The last look that found a tenant gone, or no longer served.
    shrank: u64,
    /// When an archiver last asked. A tenant that has come since may have brought writes that old.
    asked_at: Option<Instant>,
    /// When each running archiver last said so.
    archivers: BTreeMap<ArchiveId, Instant>,
    /// The archives that have told this process of their points, and are not known to be retired.
    informants: BTreeSet<ArchiveId>,
    rows: BTreeMap<TenantName, Row>,
    /// The host's tenants that it does not serve. It does not know their last writes, so the archive may always lack some.
    unserved: BTreeMap<TenantName, Unserved>,
}

struct Row {
    listed: Listed,
    /// The look that found it so.
    changed: u64,
    is_served: bool,
    /// What each archive has last said. The latest word comes last.
    stored: Vec<Stored>,
    /// Until the first word of the tenant's points, an archive is guessed to have all that was acknowledged before then.
    guess: Instant,
    /// The running archivers that have said that they are behind: what each has, and when it first said so.
    behind: BTreeMap<ArchiveId, (Mark, Instant)>,
}

struct Stored {
    archive: ArchiveId,
    mark: Mark,
    /// It has all that was acknowledged before then.
    safe_at: Instant,
}

struct Unserved {
    is_booting: bool,
    /// As for a [`Row`].
    safe_at: Instant,
}

impl Table {
    fn forget_all_but(&mut self, archives: &BTreeSet<ArchiveId>) {
        if !self.informants.is_subset(archives) {
            self.informants.retain(|id| archives.contains(id));
            self.rows.values_mut().for_each(|row| row.stored.retain(|it| archives.contains(&it.archive)));
            self.asked_at.take_if(|_| self.informants.is_empty());
        }
    }
}

impl Row {
    fn is_stored(&self) -> bool {
        self.stored.last().is_some_and(|it| it.mark == self.listed.mark)
    }

    /// Some archive has all that was acknowledged before then.
    fn safe_at(&self) -> Instant {
        self.stored.iter().map(|it| it.safe_at).max().unwrap_or(self.guess)
    }
}

impl Changes {
    pub fn new(enclave: Enclave, archives: Archives) -> Self {
        Self { enclave, archives, table: Arc::default() }
    }

    pub fn since(&self, cursor: Option<Cursor>) -> ArchiveReply {
        let (mut table, run) = (self.look(), self.enclave.me().run);
        table.asked_at = Some(Instant::now());
        let since = cursor.filter(|it| it.run == run && it.look >= table.shrank).map(|it| it.look);
        let rows = table
            .rows
            .values()
            .filter(|row| Some(row.changed) > since || !row.is_stored() || !row.behind.is_empty());
        let tenants = rows.filter(|row| row.is_served).map(|row| row.listed.clone()).collect();
        ArchiveReply::Changes {
            cursor: Cursor { run, look: table.looks },
            is_whole: since.is_none(),
            tenants,
        }
    }

    /// All that this host has heard of. A ledger that has lost its disks has forgotten them.
    pub fn archives(&self) -> Vec<ArchiveId> {
        let running = BTreeSet::from_iter(self.archivers());
        self.archives.borrow().union(&running).copied().collect()
    }

    /// The archives that have a running archiver.
    fn archivers(&self) -> Vec<ArchiveId> {
        let mut table = self.table.lock();
        table.archivers.retain(|_, at| at.elapsed() < RUNNING);
        table.archivers.keys().copied().collect()
    }

    pub fn note_running(&self, archive: ArchiveId) {
        if self.archivers().iter().filter(|other| **other != archive).count() < MAX_ARCHIVES {
            self.table.lock().archivers.insert(archive, Instant::now());
        }
    }

    pub fn note_stored(&self, archive: ArchiveId, points: Vec<(TenantName, Mark, Duration)>) {
        let mut table = self.table.lock();
        // Some may have been retired a moment ago.
        self.archives.send_if_modified(|ids| ids.len() < 2 * MAX_ARCHIVES && ids.insert(archive));
        if !self.archives.borrow().contains(&archive) {
            return;
        }
        table.informants.insert(archive);
        for (name, mark, age) in points {
            if let Some(row) = table.rows.get_mut(&name) {
                let made = Instant::now().checked_sub(age).unwrap_or(row.safe_at());
                let before = row.behind.remove(&archive).filter(|(had, _)| *had == mark);
                if mark != row.listed.mark {
                    row.behind.insert(archive, before.unwrap_or((mark, Instant::now())));
                }
                let earlier = row.stored.extract_if(.., |it| it.archive == archive).last();
                let safe_at = earlier.map_or(made, |it| it.safe_at.max(made));
                row.stored.push(Stored { archive, mark, safe_at });
            } else if let Some(tenant) = table.unserved.get_mut(&name).filter(|it| !it.is_booting) {
                // For one that is about to be served, an idle tenant's old point would only raise a false alarm.
                tenant.safe_at = Instant::now().checked_sub(age).unwrap_or(tenant.safe_at);
            }
        }
    }

    /// That of this tenant's head. `None` unless it is served here.
    pub fn mark_of(&self, name: &TenantName, id: TenantId) -> Option<Mark> {
        let table = self.look();
        let row = table.rows.get(name).filter(|row| row.is_served && row.listed.tenant == id)?;
        Some(row.listed.mark)
    }

    /// No write that the archive lacks is older. `None` until an archiver has called.
    pub fn lag(&self) -> Option<Duration> {
        self.table.lock().asked_at?;
        let table = self.look();
        table.asked_at?;
        let behind = table.rows.values().filter(|row| !row.is_stored());
        let since = behind.map(Row::safe_at).chain(table.unserved.values().map(|it| it.safe_at));
        let stuck = table.rows.values().flat_map(|row| row.behind.values()).map(|(_, since)| *since);
        Some(since.chain(stuck).min().map_or(Duration::ZERO, |since| since.elapsed()))
    }

    fn look(&self) -> MutexGuard<'_, Table> {
        let running = self.archivers();
        let mut table = self.table.lock();
        table.forget_all_but(&self.archives.borrow());
        table.looks += 1;
        let (now, look, mut before) = (Instant::now(), table.looks, std::mem::take(&mut table.rows));
        let unserved = std::mem::take(&mut table.unserved);
        for report in self.enclave.report() {
            let mut row = before.remove(&report.name);
            if report.served.is_none() && report.state != State::Fenced {
                let known =
                    row.as_ref().map(Row::safe_at).or(unserved.get(&report.name).map(|it| it.safe_at));
                let (is_booting, safe_at) =
                    (report.state == State::Booting, known.or(table.asked_at).unwrap_or(now));
                table.unserved.insert(report.name.clone(), Unserved { is_booting, safe_at });
            }
            if let Some(head) = report.served.map(|served| served.head) {
                let (generation, mark) = (head.generation().number, Mark::new(&head, head.version()));
                let listed = Listed { name: report.name.clone(), tenant: head.tenant(), generation, mark };
                let row = row.get_or_insert(Row {
                    listed: listed.clone(),
                    changed: look,
                    is_served: true,
                    stored: Vec::new(),
                    behind: BTreeMap::new(),
                    guess: table.asked_at.unwrap_or(now),
                });
                if !row.is_served || (row.listed.generation, row.listed.mark) != (generation, mark) {
                    (row.listed, row.changed, row.is_served) = (listed, look, true);
                }
                if let Some(stored) = row.stored.last_mut().filter(|it| it.mark == mark) {
                    stored.safe_at = now;
                }
            } else if row.as_mut().is_some_and(|row| std::mem::take(&mut row.is_served)) {
                table.shrank = look;
            }
            if let Some(Row { behind, listed, .. }) = &mut row {
                behind.retain(|archive, (had, _)| running.contains(archive) && *had != listed.mark);
            }
            table.rows.extend(row.map(|row| (report.name, row)));
        }
        if !before.is_empty() {
            table.shrank = look;
        }
        table
    }
}

impl fmt::Debug for Changes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Changes")
    }
}

impl Collector for Changes {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let lag = self.lag();
        let gauges = [
            (
                "archiver_seen",
                "Whether an archiver has called since this process started.",
                f64::from(lag.is_some()),
            ),
            (
                "archive_lag_seconds",
                "The age of the oldest write that the archive may lack.",
                lag.unwrap_or_default().as_secs_f64(),
            ),
        ];
        gauges.into_iter().try_for_each(|(name, help, value)| {
            ConstGauge::new(value).encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
        })
    }
}
