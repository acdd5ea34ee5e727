//! The heads that this host has seen published, which show a ledger that has gone back.
//!
//! Only a head that the ledger has given out is noted, never a commit, a segment or a record on its way there. So no
//! crash leaves anything here that an honest ledger lacks. A head leaves only for one that is proved to descend from it,
//! or on the word of a fresh read. The table reaches the disk behind the writes, and no write waits for it.
//!
//! An anchor is noted only on its owner's word that it is durable too. Until then its commits may be only in the ledger,
//! and would be lost with it, so that nobody could go on from that head.

mod before_eras;
mod check;
mod earlier;
mod file;
mod layout;
mod memo;
mod others;
mod rests;
mod voids;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use keelbox_chain::{Digest, Head, Lineage, TenantId, TenantName};
use keelbox_machine::planted::{self, Bug};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::voids::Voids;
pub use self::{
    check::{Lost, Reading},
    earlier::Earlier,
    file::{HeadsFile, saved_heads},
    rests::Rests,
    voids::Showings,
};
pub(crate) use self::{memo::Memo, others::Lenders};

/// The end of each branch of one tenant. No one of them is proved to descend from another. A check shares them.
type Branches = Arc<Vec<Lineage>>;

/// All that a host remembers. Its files may be unread, so whoever asks must choose between [`at_least`](Self::at_least) and
/// [`whole`](Self::whole).
#[derive(Default)]
pub struct Seen {
    table: Mutex<Table>,
    changed: Notify,
    anchored: Notify,
    doubted: Notify,
    disputed: Notify,
}

/// What this process knows of that.
#[derive(Clone, Copy)]
pub struct Known<'a>(&'a Mutex<Table>);

/// An earlier process may have seen more, in a file that this one cannot read.
#[derive(Debug)]
pub struct Unread;

#[derive(Default)]
struct Table {
    earlier: Earlier,
    voids: Voids,
    names: BTreeMap<TenantName, Named>,
    /// With whether a lineage has more to save than its head.
    unsaved: BTreeMap<(TenantName, TenantId), bool>,
    /// A head has been dropped, which only a new file can record.
    has_dropped: bool,
    /// Anchors of this host's own that the other holders have yet to be told.
    untold: BTreeMap<TenantId, Head>,
    /// Names whose heads are to be checked against the ledger.
    doubted: BTreeSet<TenantName>,
    /// What each name's last check found, where that is anything.
    lost: BTreeMap<TenantName, Vec<Lost>>,
    /// Names that a check has begun to refuse, until the enclave takes them.
    disputed: BTreeSet<TenantName>,
    checks_begun: u64,
    /// How many of the fences that were noted have given a tenant a holder or a key that it did not have.
    new_holders: u64,
    /// That count as of each tenant's last such fence, until it is durable.
    unsaved_holders: BTreeMap<TenantId, u64>,
}

#[derive(Default)]
struct Named {
    /// Every tenant that has had the name. A deleted one stays, since a ledger can go back to any of them.
    tenants: BTreeMap<TenantId, Branches>,
    /// The number of the newest check that has ended.
    checked: u64,
}

impl Named {
    fn branches(&self) -> impl Iterator<Item = &Lineage> {
        self.tenants.values().flat_map(|branches| branches.iter())
    }
}

impl Table {
    fn branches(&self, name: &TenantName, tenant: TenantId) -> &[Lineage] {
        self.names.get(name).and_then(|named| named.tenants.get(&tenant)).map_or(&[], |it| it)
    }

    fn branches_mut(&mut self, head: &Head) -> &mut Vec<Lineage> {
        let named = self.names.entry(head.descriptor().name.clone()).or_default();
        Arc::make_mut(named.tenants.entry(head.tenant()).or_default())
    }

    /// Returns whether `head` is news.
    fn note(&mut self, head: &Head) -> bool {
        let (name, tenant) = (&head.descriptor().name, head.tenant());
        if self.branches(name, tenant).iter().any(|branch| branch.has(&head.last) == Some(true)) {
            return false;
        }
        if self.adds_holder(head) {
            self.new_holders += 1;
            self.unsaved_holders.insert(tenant, self.new_holders);
        }
        if self.branches_mut(head).iter_mut().any(|branch| branch.advance(head)) {
            self.unsaved.entry((name.clone(), tenant)).or_insert(false);
        } else {
            self.merge(Lineage::of(head));
            if self.branches(name, tenant).len() > 1 {
                self.doubted.insert(name.clone());
            }
        }
        true
    }

    /// A creation does too: without that fence, nobody could name the tenant or open its commits. Nor could they without a rekey's.
    fn adds_holder(&self, head: &Head) -> bool {
        let names_all = |known: &Head| {
            known.generation() == head.generation()
                || known.descriptor().later_key() == head.descriptor().later_key()
                    && head.descriptor().holders().all(|new| known.descriptor().holders().any(|it| it == new))
        };
        let known = self.branches(&head.descriptor().name, head.tenant());
        !known.iter().map(Lineage::head).any(names_all)
    }

    /// Puts `new` in the place of the branches that it descends from.
    fn merge(&mut self, mut new: Lineage) {
        self.unsaved.insert((new.head().descriptor().name.clone(), new.head().tenant()), true);
        let branches = self.branches_mut(new.head());
        branches.iter().for_each(|branch| new.learn_from(branch));
        let later = branches.iter().position(|branch| branch.has(&new.head().last) == Some(true));
        if let Some(at) = later {
            branches[at].learn_from(&new);
            new = branches[at].clone();
        }
        branches.retain(|branch| new.has(&branch.head().last) != Some(true));
        new.trim();
        // An old head that is heard again makes its branch no newer.
        branches.insert(later.unwrap_or(usize::MAX).min(branches.len()), new);
    }

    fn drop_branch(&mut self, head: &Head) {
        self.has_dropped |= self.branches_mut(head).extract_if(.., |it| it.head() == head).count() > 0;
    }

    /// The heads seen of `head`'s tenant that it is not proved to descend from.
    fn beyond(&self, head: &Head) -> Vec<Head> {
        let all = self.branches(&head.descriptor().name, head.tenant());
        let mut lineage = Lineage::of(head);
        all.iter().for_each(|branch| lineage.learn_from(branch));
        all.iter().map(Lineage::head).filter(|seen| lineage.has(&seen.last) != Some(true)).cloned().collect()
    }
}

impl Seen {
    /// Its answers prove that something was seen, and never that it was not.
    pub fn at_least(&self) -> Known<'_> {
        Known(&self.table)
    }

    /// For whoever acts on the absence of a head.
    pub fn whole(&self) -> Result<Known<'_>, Unread> {
        self.table.lock().earlier.is_whole().then(|| self.at_least()).ok_or(Unread)
    }

    /// Notes the fence of a head that the ledger gave.
    pub fn note_read(&self, head: &Head) {
        self.note(&if planted::is_on(Bug::SeenFromHeadRead) { head.clone() } else { head.at_fence() });
    }

    /// Notes a fence, or a published anchor that is durable. If it is on another branch than one that is known, both are checked against the ledger.
    pub fn note(&self, head: &Head) {
        let mut table = self.table.lock();
        if table.note(head) {
            self.changed.notify_one();
            if !table.doubted.is_empty() {
                self.doubted.notify_one();
            }
        }
    }

    /// Notes a head that this host has published, which the other holders should hear of too.
    pub fn note_own(&self, head: &Head) {
        self.note(head);
        if head.descriptor().holders().nth(1).is_some() {
            self.table.lock().untold.insert(head.tenant(), head.clone());
            self.anchored.notify_one();
        }
    }

    /// Notes a head that the ledger may lack, by another holder's word, and has it checked.
    pub fn note_doubt(&self, head: &Head) {
        self.note(head);
        self.table.lock().doubted.insert(head.descriptor().name.clone());
        self.doubted.notify_one();
    }

    /// Waits until [`note_own`](Self::note_own) may have been called again.
    pub async fn anchored(&self) {
        self.anchored.notified().await;
    }

    pub fn take_untold(&self) -> Vec<Head> {
        std::mem::take(&mut self.table.lock().untold).into_values().collect()
    }

    /// Notes the heads that another holder has shown, and returns the ones seen here that are [beyond](Known::beyond) them.
    pub(crate) fn compare(&self, heads: &[Head]) -> Vec<Head> {
        heads.iter().for_each(|head| self.note(head));
        heads.iter().flat_map(|head| self.at_least().beyond(head)).collect()
    }

    /// Waits for names under which a check has begun to refuse a tenant.
    pub async fn newly_disputed(&self) -> BTreeSet<TenantName> {
        self.disputed.notified().await;
        std::mem::take(&mut self.table.lock().disputed)
    }

    /// On the operator's word, forgets a tenant's lost heads, and returns whether all have gone. One that disputes a
    /// chain of the ledger stays, as only a new era ends that.
    pub(crate) fn discard(&self, tenant: TenantId) -> bool {
        let mut table = self.table.lock();
        let is_meant =
            |lost: &mut Lost| lost.head.tenant() == tenant && (!lost.refuses || lost.in_ledger.is_none());
        let gone: Vec<_> = table.lost.values_mut().flat_map(|lost| lost.extract_if(.., is_meant)).collect();
        table.lost.retain(|_, lost| !lost.is_empty());
        gone.iter().for_each(|lost| table.drop_branch(&lost.head));
        self.changed.notify_one();
        !table.lost.values().flatten().any(|lost| lost.head.tenant() == tenant)
    }
}

impl Known<'_> {
    /// The end of each branch of each tenant that has had this name.
    pub fn named(&self, name: &TenantName) -> Vec<Lineage> {
        self.0.lock().names.get(name).into_iter().flat_map(Named::branches).cloned().collect()
    }

    /// The end of each branch of one of them.
    pub fn of_tenant(&self, name: &TenantName, tenant: TenantId) -> Vec<Lineage> {
        self.0.lock().branches(name, tenant).to_vec()
    }

    /// Whether any tenant has been seen under this name.
    pub fn knows(&self, name: &TenantName) -> bool {
        self.0.lock().names.get(name).is_some_and(|named| named.branches().next().is_some())
    }

    pub fn names(&self) -> Vec<TenantName> {
        self.0.lock().names.keys().cloned().collect()
    }

    /// The heads of `head`'s tenant that it is not proved to descend from, whatever their eras.
    pub(crate) fn beyond_in_any_era(&self, head: &Head) -> Vec<Head> {
        self.0.lock().beyond(head)
    }

    /// The heads of `head`'s era or later that it is not proved to descend from. Either it is stale, or the ledger has gone back.
    pub fn beyond(&self, head: &Head) -> Vec<Head> {
        let mut beyond = self.beyond_in_any_era(head);
        beyond.retain(|seen| seen.era() >= head.era());
        beyond
    }

    /// Whether what `head`'s fence says of the holders cannot be acted on.
    pub fn disputes_fence(&self, head: &Head) -> bool {
        self.beyond(head).iter().any(|seen| seen.generation() != head.generation())
    }

    /// The heads that the ledger lacked when they were last checked.
    pub fn lost(&self) -> Vec<Lost> {
        self.0.lock().lost.values().flatten().cloned().collect()
    }

    pub fn lost_named(&self, name: &TenantName) -> Vec<Lost> {
        self.0.lock().lost.get(name).cloned().unwrap_or_default()
    }

    /// Whether any of the [lost](Self::lost) heads is `such`.
    pub fn has_lost(&self, such: impl Fn(&Lost) -> bool) -> bool {
        self.0.lock().lost.values().flatten().any(such)
    }

    /// The void commits of the tenants that have had this name.
    pub fn voids(&self, name: &TenantName) -> Vec<Digest> {
        self.0.lock().voids.of(name)
    }
}
