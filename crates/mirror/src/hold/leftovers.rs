//! Leftovers: a copy that no head gives this host, strays in a copy that it keeps, and what a restore or a clone has left.
//!
//! Each tenant with a leftover has one task, which looks for the [proof](super::proof) until it has it. Meanwhile the
//! files stay as they are, and the host reports them with the reason.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use keelbox_chain::{Head, SegmentId, TenantId, TenantName};
use keelbox_machine::{
    Backoff,
    planted::{self, Bug},
};
use keelbox_seal::Label;
use keelbox_store::{Error, Folder, SetAside, Store};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{Holder, copy::Copy};
use crate::{host::Host, ship::Shipping};

/// Also the wait for the first look through the disk, and after one that failed.
const LABEL_CHECK_EVERY: Duration = Duration::from_secs(10);
/// For this long, a disk with no label is judged by what it had at the start.
const PROBATION: Duration = Duration::from_secs(120);
const LOOK_THROUGH_EVERY: Duration = Duration::from_secs(600);
/// The first and the longest pause between two searches for a proof.
const RETRY: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(20));
/// Holders are not whole for a moment after every fence, which is not worth reporting.
const REPORTED_AFTER: Duration = Duration::from_secs(2);

/// Files that this host keeps for lack of proof that nobody needs them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftover {
    pub name: TenantName,
    pub tenant: TenantId,
    pub bytes: u64,
    pub reason: Reason,
}

/// Why a leftover stays.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Reason {
    #[error("the ledger does not know this tenant")]
    Unknown,
    #[error("it may hold writes that the ledger has lost")]
    LostHead,
    #[error("the ledger has gone back, and `keelbox reinstate` has yet to choose a head")]
    Disputed,
    #[error("it has a later generation than the ledger")]
    Ahead,
    #[error("the tenant's own holders are not all whole")]
    HoldersNotWhole,
    #[error("another tenant of that name is not served yet")]
    FolderInUse,
    #[error("{0}")]
    Disk(String),
    #[error("a restore has stored it, and has not ended")]
    Restoring,
    /// Level 10.
    #[error("this host does not have the tenant's key, and so cannot tell what its copy holds")]
    NoKey,
}

impl From<Error> for Reason {
    fn from(error: Error) -> Self {
        Self::Disk(error.to_string())
    }
}

pub(crate) struct Leftovers {
    pub(super) host: Arc<Host>,
    pub(super) shipping: Arc<Shipping>,
    holder: Arc<Holder>,
    cases: Mutex<BTreeMap<(TenantName, TenantId), Arc<Case>>>,
}

/// What a tenant's task shares.
#[derive(Default)]
struct Case {
    changed: Notify,
    kept: Mutex<Option<Leftover>>,
    /// The generation in which the operator gave up whatever is ahead of the ledger, and the segments that there were.
    discarded: Mutex<Option<(u64, BTreeSet<SegmentId>)>>,
    /// Segments of restores, and a head without their fences that was read after they had been seen.
    restoring: Mutex<Option<(BTreeSet<SegmentId>, Head)>>,
}

impl Leftovers {
    pub fn start(holder: &Arc<Holder>, shipping: &Arc<Shipping>) -> Arc<Self> {
        let (host, holder, shipping) = (holder.host.clone(), holder.clone(), shipping.clone());
        let leftovers = Arc::new(Self { host, holder, shipping, cases: Mutex::default() });
        leftovers.host.spawn(leftovers.clone().take_suspects());
        leftovers
    }

    pub fn kept(&self) -> Vec<Leftover> {
        self.cases.lock().values().filter_map(|case| case.kept.lock().clone()).collect()
    }

    /// One tenant's leftover. A lost head counts as one, even if it needs no files of its own.
    pub async fn of(&self, tenant: TenantId) -> Option<Leftover> {
        let kept = self.kept().into_iter().find(|kept| kept.tenant == tenant);
        let Some(lost) =
            self.host.heads.seen.at_least().lost().into_iter().find(|lost| lost.head.tenant() == tenant)
        else {
            return kept;
        };
        let (store, name) = (self.host.log.store().clone(), lost.head.descriptor().name.clone());
        let (reason, bytes) = match lost.in_ledger {
            None => {
                let name = name.clone();
                let bytes = self.host.machine.blocking(move || store.bytes_of(&name, tenant, None)).await;
                (Reason::Unknown, bytes.ok().flatten())
            }
            Some(_) => {
                (if lost.refuses { Reason::Disputed } else { Reason::LostHead }, kept.map(|it| it.bytes))
            }
        };
        Some(Leftover { name, tenant, bytes: bytes.unwrap_or(0), reason })
    }

    async fn take_suspects(self: Arc<Self>) {
        let mut suspects = self.host.suspects.subscribe();
        while suspects.wait_for(|suspects| !suspects.is_empty()).await.is_ok() {
            for (name, tenant) in self.host.suspects.send_replace(Default::default()) {
                self.open_case(name, tenant);
            }
        }
    }

    /// Starts the tenant's task, or has it look again.
    fn open_case(self: &Arc<Self>, name: TenantName, tenant: TenantId) -> Arc<Case> {
        let mut cases = self.cases.lock();
        let case = cases.entry((name.clone(), tenant)).or_insert_with(|| {
            let case = Arc::<Case>::default();
            self.host.spawn(self.clone().pursue(name, tenant, case.clone()));
            case
        });
        case.changed.notify_one();
        case.clone()
    }

    async fn pursue(self: Arc<Self>, name: TenantName, tenant: TenantId, case: Arc<Case>) {
        let (mut retry, mut since, mut feared_since) = (RETRY, Instant::now(), None);
        // A replay would bring back what was removed before it.
        self.host.log.first_replay().await;
        loop {
            case.changed.notified().now_or_never();
            let awaits_examination = self.host.unexamined.lock().contains(&name);
            let cleared = match self.is_abandoned(&name, tenant, &mut since).await {
                Ok(true) if self.is_being_mended(&name, tenant) => Err(Reason::FolderInUse),
                Ok(true) => self.destroy(&name, tenant).await,
                Ok(false) => self.clear(&name, tenant, &case, retry.is_fresh()).await,
                Err(error) => Err(error.into()),
            };
            let Err(reason) = cleared else {
                let mut cases = self.cases.lock();
                if case.changed.notified().now_or_never().is_none() {
                    return drop(cases.remove(&(name, tenant)));
                }
                (*case.kept.lock(), retry, since) = (None, RETRY, Instant::now());
                continue;
            };
            // A head may only have come after the read, and a segment may only be waiting for its examination.
            let is_fear =
                reason == Reason::LostHead && self.host.heads.seen.at_least().lost_named(&name).is_empty();
            feared_since =
                (is_fear && !awaits_examination).then(|| feared_since.unwrap_or_else(Instant::now));
            let is_lasting = |since: Instant| since.elapsed() >= REPORTED_AFTER;
            if is_lasting(since) && (!is_fear || feared_since.is_some_and(is_lasting)) {
                let bytes = self.bytes(&name, tenant).await.ok().flatten().unwrap_or(0);
                let leftover = Leftover { name: name.clone(), tenant, bytes, reason: reason.clone() };
                if case.kept.lock().replace(leftover).is_none_or(|before| before.reason != reason) {
                    tracing::warn!(tenant = %name, id = %tenant, bytes, %reason, "a leftover is kept");
                }
            }
            if timeout(self.host.machine.jitter(retry.pause()), case.changed.notified()).await.is_ok() {
                retry.reset();
            }
        }
    }

    fn wanted(&self, tenant: TenantId) -> Option<Arc<Copy>> {
        self.holder.copy(tenant).filter(|copy| copy.is_wanted())
    }

    /// Whether another tenant of that name is this host's, and not served. An operator may be at work in its folder.
    fn is_being_mended(&self, name: &TenantName, tenant: TenantId) -> bool {
        let mut others =
            self.holder.named(name).into_iter().map(|held| held.head).filter(|it| it.tenant() != tenant);
        others.any(|it| it.descriptor().owner.host == self.host.me.host && !self.shipping.ships(it.tenant()))
    }

    /// The size of the tenant's leftover, if it has one.
    async fn bytes(&self, name: &TenantName, tenant: TenantId) -> Result<Option<u64>, Error> {
        let strays = match self.wanted(tenant) {
            Some(copy) => Some(&copy.strays() | &self.unfenced(&copy).await?),
            None => None,
        };
        if strays.as_ref().is_some_and(|strays| strays.is_empty()) {
            return Ok(None);
        }
        let (store, name) = (self.host.log.store().clone(), name.clone());
        self.host.machine.blocking(move || store.bytes_of(&name, tenant, strays.as_ref())).await
    }

    async fn unfenced(&self, copy: &Copy) -> Result<BTreeSet<SegmentId>, Error> {
        let folder = copy.folder.clone();
        Ok(copy.unfenced(self.host.machine.blocking(move || folder.segments()).await?))
    }

    /// Removes the segments of restores that can no longer take effect, and says whether others are left. A restore's fence
    /// can only follow the head that it began from, so any anchor that comes after its segments ends it.
    async fn clear_restores(
        self: &Arc<Self>,
        copy: &Arc<Copy>,
        head: &Head,
        unexamined: Option<u64>,
        case: &Case,
    ) -> Result<bool, Reason> {
        let earlier = case.restoring.lock().clone();
        if let Some((segments, then)) = earlier
            && head.generation() == then.generation()
            && head.slot() > then.slot()
        {
            if self.last_spared(head).await.max(unexamined.unwrap_or(0)) > head.generation().number {
                return Err(Reason::LostHead);
            }
            copy.remove_in_turn(segments).await?;
        }
        let mut segments = self.unfenced(copy).await?;
        if segments.is_empty() {
            *case.restoring.lock() = None;
            return Ok(false);
        }
        let now = self.read_head(&copy.name, copy.tenant).await?;
        segments.retain(|segment| segment.generation > now.generation().number);
        *case.restoring.lock() = Some((segments, now));
        Ok(true)
    }

    /// Removes what there is proof for, and says why the rest stays.
    async fn clear(
        self: &Arc<Self>,
        name: &TenantName,
        tenant: TenantId,
        case: &Case,
        is_news: bool,
    ) -> Result<(), Reason> {
        // A tombstone that the ledger has just given needs no second read.
        let tombstone = self.holder.copy(tenant).filter(|_| is_news).and_then(|copy| copy.tombstone());
        if self.bytes(name, tenant).await?.is_none() {
            return Ok(());
        }
        let head = match tombstone {
            Some(head) => head,
            None if self.is_being_mended(name, tenant) => return Err(Reason::FolderInUse),
            None => match self.read_head(name, tenant).await {
                Err(_) if planted::is_on(Bug::NamesakeIsDeleted) => return self.destroy(name, tenant).await,
                head => head?,
            },
        };
        let Some(copy) = self.holder.learn_quietly(&head) else {
            return if self.host.keys_for_reading(&head).is_ok() {
                Err(Reason::LostHead)
            } else {
                self.clear_unreadable(&head, case).await
            };
        };
        let unexamined = if head.is_deleted() { None } else { self.last_unexamined(&copy, case).await? };
        let is_restoring = !head.is_deleted() && self.clear_restores(&copy, &head, unexamined, case).await?;
        if !self.host.keeps(&head) {
            return match unexamined {
                Some(_) => Err(Reason::LostHead),
                None => self.remove_copy(&copy, &head, case).await,
            };
        }
        let spared = self.last_spared(&head).await.max(unexamined.unwrap_or(0));
        copy.remove_strays(head.generation(), spared).await?;
        let is_clear = copy.is_wanted() && copy.strays().iter().all(|stray| stray.generation > spared);
        match (is_clear, is_restoring) {
            (false, _) => Err(Reason::LostHead),
            (true, true) => Err(Reason::Restoring),
            (true, false) => Ok(()),
        }
    }

    /// Without its key a copy cannot be examined, so it stays if it may have commits, until the tenant is deleted or an operator
    /// gives it up.
    async fn clear_unreadable(self: &Arc<Self>, head: &Head, case: &Case) -> Result<(), Reason> {
        if self.host.keeps(head) {
            return Err(Reason::NoKey);
        }
        let (newest, generation) = (self.newest_to_remove(head, case).await?, head.generation().number);
        let segments = self.all_segments(head).await?;
        if segments.iter().any(|it| it.generation > newest) {
            return Err(Reason::Ahead);
        }
        let may_have_commits = newest == generation && !segments.iter().all(|it| it.is_of_restore());
        if may_have_commits && !planted::is_on(Bug::UnnamedCopyIsNeedless) {
            return Err(Reason::NoKey);
        }
        let folder = self.host.log.store().folder_without_key(&head.descriptor().name, head.tenant());
        let (aside, mark) = (folder.clone(), self.host.machine.random());
        let files = self.host.machine.blocking(move || aside.set_aside(newest, mark)).await?;
        self.discard_unless_moved(folder, files, head).await
    }

    /// The newest generation with a segment that is unexamined, and not given up. Its commits may need any earlier segment.
    async fn last_unexamined(&self, copy: &Copy, case: &Case) -> Result<Option<u64>, Error> {
        let (host, folder) = (self.host.clone(), copy.folder.clone());
        let find = move || {
            // What the log has yet to give may continue any segment, or rest on a restore's.
            let continued = if host.log.has_unread() { folder.segments()? } else { Vec::new() };
            // Only its fence shows that a restore has taken effect.
            let restored = if host.heads.seen.whole().is_err() { folder.segments()? } else { Vec::new() };
            std::io::Result::Ok((host.find_unexamined(&folder)?, continued, restored))
        };
        let (mut segments, continued, restored) = self.host.machine.blocking(find).await?;
        segments.extend(copy.unfenced(restored));
        let unfenced = copy.unfenced(continued.iter().copied());
        segments.extend(continued.into_iter().filter(|it| !unfenced.contains(it)));
        let given_up = case.discarded.lock().clone().unwrap_or_default().1;
        Ok(segments.difference(&given_up).map(|it| it.generation).max())
    }

    async fn remove_copy(self: &Arc<Self>, copy: &Arc<Copy>, head: &Head, case: &Case) -> Result<(), Reason> {
        let files = copy.set_aside(self.newest_to_remove(head, case).await?).await?;
        self.discard_unless_moved(copy.folder.clone(), files, head).await
    }

    /// Proves that the copy is needless, if it has no segment of a later generation than the result.
    async fn newest_to_remove(self: &Arc<Self>, head: &Head, case: &Case) -> Result<u64, Reason> {
        self.prove_needless(head).await?;
        Ok(match head.generation().number {
            _ if head.is_deleted() => u64::MAX,
            _ if self.is_discarded(head, case).await? => u64::MAX - 1,
            // A restore stores the next generation ahead of its fence, which may give this host a copy.
            generation => generation,
        })
    }

    async fn discard_unless_moved(
        &self,
        folder: Folder,
        files: Option<SetAside>,
        head: &Head,
    ) -> Result<(), Reason> {
        let files = files.ok_or(Reason::Ahead)?;
        // A clone on this disk may have been given the tenant meanwhile. Nothing follows a tombstone.
        if !head.is_deleted()
            && self.read_head(&head.descriptor().name, head.tenant()).await?.generation() != head.generation()
        {
            return Err(Reason::HoldersNotWhole);
        }
        Ok(self.host.machine.blocking(move || folder.discard(files)).await?)
    }

    /// The operator's word does not cover what has come since, such as the segments of a restore.
    async fn is_discarded(&self, head: &Head, case: &Case) -> Result<bool, Error> {
        let Some((generation, given_up)) = case.discarded.lock().clone() else { return Ok(false) };
        Ok(generation == head.generation().number && self.all_segments(head).await?.is_subset(&given_up))
    }

    async fn all_segments(&self, head: &Head) -> Result<BTreeSet<SegmentId>, Error> {
        let folder = self.host.log.store().folder_without_key(&head.descriptor().name, head.tenant());
        self.host.machine.blocking(move || folder.strays(u64::MAX, &[])).await
    }

    async fn destroy(&self, name: &TenantName, tenant: TenantId) -> Result<(), Reason> {
        self.holder.let_go(tenant);
        let (store, name) = (self.host.log.store().clone(), name.clone());
        Ok(self.host.machine.blocking(move || store.destroy(&name, tenant)).await?)
    }

    /// The operator's word stands in for the lost heads, and never for the holders of a living tenant.
    pub async fn discard(self: &Arc<Self>, tenant: TenantId) -> Result<(), Reason> {
        let Some(Leftover { name, .. }) = &self.of(tenant).await else { return Ok(()) };
        let discarded = match self.read_head(name, tenant).await {
            Ok(head) => Some((head.generation().number, self.all_segments(&head).await?)),
            Err(_) => None,
        };
        if !self.host.heads.seen.discard(tenant) {
            return Err(Reason::Disputed);
        }
        if discarded.is_none() {
            self.destroy(name, tenant).await?;
        }
        tracing::warn!(tenant = %name, id = %tenant, "the operator has discarded what was kept of a tenant");
        *self.open_case(name.clone(), tenant).discarded.lock() = discarded;
        Ok(())
    }

    /// Only the disk knows of copies that this host stopped holding while it was down.
    pub async fn watch_disk(self: Arc<Self>, label: Label) {
        let (store, sought) = (self.host.log.store().clone(), label.clone());
        let found = self.host.machine.blocking(move || unlabelled_copies(&store, &sought)).await;
        let (mut due, found) = (Instant::now(), Arc::new(Mutex::new(found)));
        let began = due;
        loop {
            sleep(self.host.machine.jitter(LABEL_CHECK_EVERY)).await;
            let is_settled = began.elapsed() >= PROBATION;
            let (leftovers, label, found, is_due) =
                (self.clone(), label.clone(), found.clone(), due <= Instant::now());
            match self
                .host
                .machine
                .blocking(move || leftovers.look_through(&label, &mut found.lock(), is_due, is_settled))
                .await
            {
                Ok(()) if is_due => due = Instant::now() + self.host.machine.jitter(LOOK_THROUGH_EVERY),
                Ok(()) => {}
                Err(error) => tracing::warn!(%error, "cannot look through the disk"),
            }
        }
    }

    /// Blocking. A disk gets its label when most of its copies are this host's. So one that has none, and is started
    /// under a wrong name by mistake, can go back to its own host. Such a disk is soon refilled and cleared of leftovers, so
    /// what was `found` on it at the start decides, and a copy that it lacked then counts against it. Once it
    /// `is_settled`, it is enough that it has no other host's copy left.
    fn look_through(
        &self,
        label: &Label,
        found: &mut BTreeSet<TenantId>,
        is_due: bool,
        is_settled: bool,
    ) -> Result<(), Error> {
        let store = self.host.log.store();
        let (disk, dir) = (&*store.machine().disk, store.disk_dir());
        let is_labelled = label.is_on(disk, dir)?;
        if is_labelled && !is_due {
            return Ok(());
        }
        // Another host's young tenants may be only in its log.
        found.extend(self.host.log.locked().into_keys().filter(|_| !is_labelled));
        let (mut copies, mut is_clean) = (found.clone(), is_settled);
        for name in store.tenants()? {
            for tenant in store.ids(&name)? {
                copies.insert(tenant);
                is_clean &= self.wanted(tenant).is_some();
                match self.wanted(tenant) {
                    _ if !is_due => {}
                    Some(copy) => copy.note_restores(copy.folder.segments()?),
                    None => self.host.suspect(&name, tenant),
                }
            }
        }
        let is_own = |tenant: &&TenantId| {
            self.wanted(**tenant).is_some() && (found.is_empty() || found.contains(tenant))
        };
        if !is_labelled
            && (is_clean || copies.is_empty() || copies.iter().filter(is_own).count() * 2 > copies.len())
        {
            label.put_on(disk, dir)?;
            found.clear();
        }
        Ok(())
    }
}

/// Blocking. The tenants on a disk that has no label.
fn unlabelled_copies(store: &Store, label: &Label) -> BTreeSet<TenantId> {
    if label.is_on(&*store.machine().disk, store.disk_dir()).unwrap_or(false) {
        return BTreeSet::new();
    }
    store.tenants().iter().flatten().flat_map(|name| store.ids(name).unwrap_or_default()).collect()
}
