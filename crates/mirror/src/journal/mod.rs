//! One sync for all the small commits that a host mirrors at a moment.
//!
//! A chunk is put into its folder, unsynced, and into the journal, which is synced before the owner is told. Every
//! few seconds the journal turns to its other file, and the folders are synced in the background. Only then is the
//! first file used again, unless a folder's sync has failed. So an acknowledged chunk is always durable in its folder
//! or in a file that the next start replays. Whenever the journal cannot take a batch, or is stuck, each folder is
//! synced by itself instead.
//!
//! An owner never relies on a journal: it syncs a folder before it takes the tenant over.

mod kept;
mod overdue;
mod page;
mod replay;

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future, stream};
use keelbox_chain::TenantId;
use keelbox_machine::{Append, Overlap};
use keelbox_store::{Chunk, Store};
use parking_lot::Mutex;
pub use replay::{Replayed, replay};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use self::{
    kept::{Dirty, Kept},
    overdue::Overdue,
    page::{Entry, MAX_RECORD_BYTES, Page, Unsynced},
};
use crate::{
    hold::{Claim, Copy},
    host::Host,
    protocol::Notice,
};

const TURN_EVERY: Duration = Duration::from_secs(5);
/// A longer chunk is not worth writing twice, and would keep other tenants' commits waiting.
const MAX_CHUNK_BYTES: u64 = 32 << 10;
const REPLAY_RETRY: Duration = Duration::from_secs(2);
/// Folders that are synced at once when a file has filled. Otherwise it is one at a time.
const HURRIED_SYNCS: usize = 8;
/// With this many files kept for failed syncs, the journal takes nothing more. The file in use may still join them.
const MAX_KEPT_FILES: usize = 4;

fn dir(store: &Store) -> PathBuf {
    store.disk_dir().join("journal")
}

/// Sizes that follow the store's, so that a tiny store has a tiny journal.
struct Sizes {
    /// The step by which a file grows. No chunk in it is longer.
    step_bytes: u64,
    /// The journal turns early when a file has this much, and takes nothing past four times as much.
    full_bytes: u64,
    /// A folder that has taken this much is synced without waiting for the turn.
    folder_bytes: u64,
}

struct Waiting {
    copy: Arc<Copy>,
    claim: Claim,
    chunk: Chunk,
}

impl Waiting {
    fn bypass_journal(&self) {
        self.copy.queue_put(self.claim.ticket, self.chunk.clone());
        self.copy.work();
    }
}

#[derive(Default)]
struct Open {
    page: Option<Page>,
    /// The copies that have chunks in it.
    dirty: BTreeMap<TenantId, Dirty>,
    /// The files that were kept when this turn began.
    kept_files: usize,
}

pub(crate) struct Journal {
    host: Arc<Host>,
    sizes: Sizes,
    queue: Mutex<Vec<Arc<Waiting>>>,
    overlap: Overlap,
    /// Taken only by blocking jobs, and held while a batch is written.
    open: Mutex<Open>,
    overdue: Mutex<Overdue<Waiting>>,
    filled: Notify,
    /// `None` until the first try, and then whether the replay is complete.
    replayed: watch::Sender<Option<bool>>,
}

impl Journal {
    pub fn start(host: &Arc<Host>) -> Arc<Self> {
        let unit = host.store.config().sync_bytes;
        let sizes = Sizes { step_bytes: unit / 16, full_bytes: unit * 8, folder_bytes: unit / 8 };
        let (queue, open, overdue, filled, replayed) = Default::default();
        let overlap = Overlap::allowed();
        let journal =
            Arc::new(Self { host: host.clone(), sizes, queue, overlap, open, overdue, filled, replayed });
        host.spawn(journal.clone().replay_until_complete());
        host.spawn(journal.clone().run());
        journal
    }

    /// Waits for the first try to put into the folders what earlier processes acknowledged.
    pub async fn replayed(&self) {
        let _ = self.replayed.subscribe().wait_for(Option::is_some).await;
    }

    /// Whether bytes that no folder has are really not on this host.
    pub fn is_replayed(&self) -> bool {
        *self.replayed.borrow() == Some(true)
    }

    pub fn takes(&self, chunk: &Chunk) -> bool {
        chunk.bytes.len() as u64 <= self.sizes.step_bytes.min(MAX_CHUNK_BYTES)
            && !self.overdue.lock().is_stuck()
    }

    pub fn push(&self, copy: Arc<Copy>, claim: Claim, chunk: Chunk) {
        let waiting = Arc::new(Waiting { copy, claim, chunk });
        self.overdue.lock().watch(&waiting);
        self.queue.lock().push(waiting);
    }

    /// Sees that all that was pushed gets written. Each ping calls it too.
    pub fn work(self: &Arc<Self>) {
        let overdue = self.overdue.lock().take();
        overdue.iter().for_each(|waiting| waiting.bypass_journal());
        let Some(first) = self.begin() else { return };
        let journal = self.clone();
        self.host.machine.system.spawn_blocking(Box::new(move || {
            let mut next = Some(first);
            while let Some(append) = next {
                journal.write(append, journal.next_batch());
                next = journal.begin();
            }
        }));
    }

    /// `None` if nothing is waiting, or a job that is under way will see to it.
    fn begin(&self) -> Option<Append> {
        let queue = self.queue.lock();
        if queue.is_empty() { None } else { self.overlap.begin().ok() }
    }

    fn next_batch(&self) -> Vec<Arc<Waiting>> {
        let (mut queue, mut bytes) = (self.queue.lock(), 0);
        // Half a record is left for the last chunk and the names.
        let fits = |waiting: &&Arc<Waiting>| {
            let before = bytes;
            bytes += waiting.chunk.bytes.len() + 512;
            before < MAX_RECORD_BYTES / 2
        };
        let count = queue.iter().take_while(fits).count();
        queue.drain(..count).collect()
    }

    /// Blocking.
    fn write(&self, append: Append, mut batch: Vec<Arc<Waiting>>) {
        let mut open = self.open.lock();
        batch.retain(|waiting| {
            let Waiting { copy, claim, chunk } = &**waiting;
            open.dirty.entry(copy.tenant).or_insert_with(|| Dirty::new(copy));
            copy.put(claim.ticket, chunk).inspect_err(|error| copy.fault(error)).is_ok()
        });
        let written = self.append(&mut open, &batch);
        drop(open);
        let appended = written.and_then(|record| record.sync(&self.host.machine, &append));
        if let Err(error) = &appended {
            tracing::debug!(%error, "the journal cannot take a batch");
        }
        for waiting in batch {
            let Waiting { copy, claim, chunk } = &*waiting;
            if appended.is_ok() {
                claim.line.tell(Notice::Synced(claim.ticket, vec![crate::protocol::span(chunk)]));
                copy.sync_after(self.sizes.folder_bytes);
            } else {
                waiting.bypass_journal();
            }
        }
    }

    fn append(&self, open: &mut Open, batch: &[Arc<Waiting>]) -> io::Result<Unsynced> {
        let Host { machine, store, metrics, .. } = &*self.host;
        if store.headroom().is_full() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if open.kept_files >= MAX_KEPT_FILES {
            return Err(io::Error::other("too many of its files are kept"));
        }
        let page = match &mut open.page {
            Some(page) => page,
            none => none.insert(Page::create(machine, store, self.host.me.run)?),
        };
        if page.used_bytes > self.sizes.full_bytes {
            self.filled.notify_one();
        }
        if page.is_broken() || page.used_bytes > 4 * self.sizes.full_bytes {
            return Err(io::Error::other("its file is broken or full"));
        }
        let (mut entries, mut named) = (Vec::with_capacity(batch.len()), BTreeSet::new());
        for Waiting { copy, chunk, .. } in batch.iter().map(Arc::as_ref) {
            if named.insert(copy.tenant) {
                let (name, sealed_key) = (copy.name.clone(), copy.sealed_key.clone());
                entries.push(Entry::Tenant { id: copy.tenant, name, sealed_key });
            }
            entries.push(Entry::Chunk(copy.tenant, chunk.clone()));
        }
        metrics.syncs.inc();
        page.append(machine, &entries, self.sizes.step_bytes)
    }

    async fn replay_until_complete(self: Arc<Self>) {
        let machine = &self.host.machine;
        loop {
            let host = self.host.clone();
            let replayed =
                machine.blocking(move || replay(&host.machine, &host.store, &host.keys, host.me.run)).await;
            self.replayed.send_replace(Some(replayed.is_complete));
            machine.blocking(move || replayed.finish()).await;
            if self.is_replayed() {
                return;
            }
            tokio::time::sleep(REPLAY_RETRY).await;
        }
    }

    async fn run(self: Arc<Self>) {
        let machine = &self.host.machine;
        let (mut spare, mut kept) = (None, Vec::new());
        loop {
            let hurried = timeout(machine.jitter(TURN_EVERY), self.filled.notified()).await.is_ok();
            let journal = self.clone();
            let next = Open { page: spare, dirty: BTreeMap::new(), kept_files: kept.len() };
            let turn = move || mem::replace(&mut *journal.open.lock(), next);
            let Open { mut page, dirty, .. } = machine.blocking(turn).await;
            let syncs = stream::iter(dirty.into_values());
            let sync = |dirty: Dirty| {
                machine.blocking(move || {
                    let synced = dirty.copy.sync().inspect_err(|error| dirty.copy.fault(error));
                    (synced.is_err() || !dirty.is_unharmed()).then(|| (dirty.copy.tenant, dirty.copy))
                })
            };
            let failed = syncs.map(sync).buffer_unordered(if hurried { HURRIED_SYNCS } else { 1 });
            let copies: BTreeMap<_, _> = failed.filter_map(future::ready).collect().await;
            let is_needed = |page: &mut Page| page.used_bytes > 0 && !copies.is_empty();
            kept.extend(page.take_if(is_needed).map(|page| Kept { path: page.path, copies }));
            let journal = self.clone();
            let tidy = move || {
                kept.retain_mut(|kept| !kept.settle(&journal.host.machine));
                (journal.recycle(page), kept)
            };
            (spare, kept) = machine.blocking(tidy).await;
        }
    }

    /// Blocking. The file for the next turn: the last one, unless it is broken or larger than an idle host needs.
    fn recycle(&self, page: Option<Page>) -> Option<Page> {
        let Host { machine, store, .. } = &*self.host;
        let is_full = store.headroom().is_full();
        if let Some(mut page) = page {
            let is_blank = page.used_bytes == 0 && page.file_bytes == 0;
            let is_worth_keeping = !page.is_broken() && !is_full;
            if is_worth_keeping && (is_blank || (page.used_bytes > 0 && page.reuse(machine).is_ok())) {
                return Some(page);
            }
            drop(machine.disk.remove(&page.path));
        } else if self.open.lock().page.is_none() {
            return None;
        }
        // Made now, so that no commit waits for it.
        Page::create(machine, store, self.host.me.run).ok()
    }
}
