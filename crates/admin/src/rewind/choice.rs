//! Which head a reinstatement keeps. No I/O.
//!
//! There is a default only where it gives nothing up: every holder has answered, and one head is proved to have the
//! writes of all the others. Commits beyond that head, whose anchors may be lost, are kept if they are one unbroken line of its
//! own generation. The longest line will not do, since that may be a fenced clone's. Anything else is the operator's to choose.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use keelbox_chain::{
    Asker, Digest, Era, Evidence, Head, HostName, Lineage, Loss, Record, Rotation, Ruling, TenantId,
    TenantName, Version, Withdrawals,
};
use keelbox_ledger_client::ForceId;
use keelbox_region::Beyond;

use super::{Tail, TailKind};
use crate::Place;

/// The tenants of one name that have heads which the ledger lacks.
pub struct Disputed {
    pub name: TenantName,
    /// The tenant that has the name in the ledger.
    pub living: Option<TenantId>,
    pub tenants: Vec<Dispute>,
}

pub struct Dispute {
    pub tenant: TenantId,
    pub in_ledger: Option<Lineage>,
    /// Empty only if the ledger has been forced. The ledger's head descends from none of them, and none from another, unless its history is missing.
    pub lost: Vec<Branch>,
    pub tails: Vec<Tail>,
    /// The ledger's fences, if the heads differ in their secrets.
    pub(super) history: Vec<Record>,
    /// The forcing since which the ledger's head has had no fence.
    pub(super) force: Option<ForceId>,
    /// Some holder has a commit beyond a head, whether or not its version is whole anywhere.
    is_ahead: bool,
    /// The heads beyond which a holder has a commit that no version on offer includes.
    unexplained: Vec<Head>,
    /// The hosts that some head names, and that have not answered. If the head is unchecked, any host that has not.
    pub(super) silent: BTreeSet<HostName>,
    /// The holders that cannot read all that they may have.
    pub(super) unread: BTreeSet<HostName>,
    /// The hosts that matter as the silent ones do, and that have answered with only some of the heads that they have seen.
    pub(super) forgetful: BTreeSet<HostName>,
    /// The hosts that have seen the tenant.
    pub(super) places: BTreeSet<Place>,
    /// An era and a generation above all that were reported.
    pub(super) next_rank: (Era, u64),
}

pub struct Branch {
    pub lineage: Lineage,
    /// The hosts that have seen its end.
    pub hosts: BTreeSet<HostName>,
}

/// A head to go on from, and the version to take in place of its own, if any.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kept<'a> {
    pub lineage: &'a Lineage,
    pub tail: Option<&'a Tail>,
}

impl<'a> From<&'a Lineage> for Kept<'a> {
    fn from(lineage: &'a Lineage) -> Self {
        Self { lineage, tail: None }
    }
}

impl Kept<'_> {
    pub fn hash(&self) -> Digest {
        self.tail.map_or(self.head().last.hash(), Tail::hash)
    }

    fn has_version_of(&self, other: Kept) -> bool {
        let kind = |it: &Kept| it.tail.map(|tail| tail.kind);
        match (kind(self), kind(&other)) {
            (None | Some(TailKind::Unbroken), None | Some(TailKind::Earlier)) => true,
            (Some(TailKind::Earlier), None) => other.version().number <= self.version().number,
            _ => self.version() == other.version(),
        }
    }

    pub fn version(&self) -> Version {
        self.tail.map_or(self.head().version(), |tail| tail.version)
    }
}

impl Deref for Kept<'_> {
    type Target = Lineage;

    fn deref(&self) -> &Lineage {
        self.lineage
    }
}

/// What the operator asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Keep {
    /// Whatever gives nothing up.
    #[default]
    All,
    Ledger,
    /// The head or tail whose hash, in hex, begins so. Any other tenant of its name gets the default.
    Head(String),
}

/// Why nothing is done for a tenant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The lost heads are of earlier eras, so the tenant is not refused.
    Settled,
    Silent(Vec<HostName>),
    /// These holders have blocks that cannot be read, where later commits may be.
    Unread(Vec<HostName>),
    /// These hosts cannot read all the heads that they have seen.
    Forgetful(Vec<HostName>),
    /// No head is proved to have all the others' writes, and their secret, grants and quota.
    Forked,
    /// The holders have commits beyond the heads, which are not one unbroken line of the newest proved generation.
    Tangled,
    /// A holder has a later commit than any version that is whole, even after healing.
    Damaged,
    /// No holder has the newest head's version.
    Unheld,
    /// The ledger has no head to keep.
    NotInLedger,
    NameTaken(TenantId),
    /// It was deleted, and the ledger can take no tombstone while another tenant has the name.
    Deleted,
}

impl Dispute {
    /// `None` if the ledger has deleted the tenant, or nobody knows of it.
    ///
    /// Without its history, a host refuses a head that `in_ledger` does not reach, whatever the other hosts could prove.
    pub(super) fn new(
        mut in_ledger: Option<Lineage>,
        has_history: bool,
        seen: Vec<(Place, Lineage)>,
        answered: &BTreeMap<HostName, Place>,
        force: Option<ForceId>,
    ) -> Option<Self> {
        let (places, mut seen): (Vec<_>, Vec<_>) = seen.into_iter().unzip();
        let tenant = seen.first().or(in_ledger.as_ref())?.head().tenant();
        if in_ledger.as_ref().is_some_and(|it| it.head().is_deleted()) {
            return None;
        }
        let by_itself = in_ledger.clone().filter(|_| !has_history);
        // Newest first, so that each one that is learnt from can lead on to the next.
        let mut known: Vec<_> = seen.iter().chain(&in_ledger).cloned().collect();
        known.sort_by_key(|lineage| std::cmp::Reverse(lineage.head().generation().number));
        for lineage in seen.iter_mut().chain(&mut in_ledger) {
            known.iter().for_each(|other| lineage.learn_from(other));
        }

        let heads = || known.iter().map(Lineage::head);
        let holders = heads().flat_map(|head| head.descriptor().holders());
        let silent = holders.filter(|host| !answered.contains_key(*host)).cloned().collect();
        let next_rank = (Era(heads().map(Head::era).max()?.0 + 1), known[0].head().generation().number + 1);

        let mut lost = Vec::<Branch>::new();
        for (place, lineage) in places.iter().zip(&seen) {
            let (head, host) = (lineage.head(), place.host.clone());
            let has = |other: &Lineage| other.has(&head.last) == Some(true);
            let is_unproved = by_itself.as_ref().is_some_and(|it| it.has(&head.last).is_none());
            let is_passed =
                in_ledger.iter().any(has) || seen.iter().any(|other| other.head() != head && has(other));
            if is_passed && !is_unproved {
                continue;
            }
            match lost.iter_mut().find(|branch| branch.lineage.head() == head) {
                Some(branch) => drop(branch.hosts.insert(host)),
                None => lost.push(Branch { lineage: lineage.clone(), hosts: [host].into() }),
            }
        }
        let places = places.into_iter().collect();
        Some(Self {
            tenant,
            in_ledger,
            lost,
            tails: Vec::new(),
            history: Vec::new(),
            force,
            is_ahead: false,
            unexplained: Vec::new(),
            silent,
            unread: BTreeSet::new(),
            forgetful: BTreeSet::new(),
            places,
            next_rank,
        })
    }

    /// The heads that may have lost later anchors: those that no other descends from, but for the head of a trusted ledger.
    pub(super) fn open_ends(&self) -> Vec<Head> {
        let is_passed =
            |head: &Head| self.heads().any(|it| it.head() != head && it.has(&head.last) == Some(true));
        let doubted = self.heads().skip(usize::from(self.in_ledger.is_some() && self.force.is_none()));
        doubted.map(Lineage::head).filter(|head| !head.is_deleted() && !is_passed(head)).cloned().collect()
    }

    /// The hosts that some head names, and that have answered so far.
    pub(super) fn holders(&self) -> BTreeSet<HostName> {
        // A host that presumes a head may have got its commits under a fence that nobody remembers.
        let presumers =
            self.lost.iter().filter(|it| it.lineage.head().is_presumed()).flat_map(|it| &it.hosts);
        let holders = self.heads().flat_map(|it| it.head().descriptor().holders()).chain(presumers);
        holders.filter(|host| !self.silent.contains(*host)).cloned().collect()
    }

    /// Takes what the [holders](Self::holders) have beyond one of the [open ends](Self::open_ends).
    pub(super) fn hear(&mut self, head: &Head, answers: Vec<(HostName, Beyond)>) {
        let mut unheard = self.holders();
        unheard.retain(|host| answers.iter().all(|(answered, _)| answered != host));
        self.silent.extend(unheard);
        self.unread.extend(answers.iter().filter(|(_, it)| it.is_unread()).map(|(host, _)| host.clone()));
        self.note_commits(&answers);
        let others = || self.heads().filter(|it| it.head() != head);
        let mut tails = Tail::all(head, &answers, others());
        if Tail::leave_a_commit_out(head, &answers, others()) {
            self.unexplained.push(head.clone());
        }
        // The ledger keeps the cargo of its own version.
        if self.in_ledger.as_ref().is_none_or(|it| it.head().version() != head.version()) {
            tails.extend(Tail::earlier(head, &answers));
        }
        self.tails.extend(tails);
    }

    pub(super) fn note_commits(&mut self, answers: &[(HostName, Beyond)]) {
        for newest in answers.iter().filter_map(|(_, beyond)| beyond.newest) {
            self.is_ahead = true;
            self.next_rank.1 = self.next_rank.1.max(newest.segment.generation + 1);
        }
    }

    /// The hosts that may have more than they have told.
    pub(super) fn unheard(&self) -> BTreeSet<HostName> {
        self.silent.iter().chain(&self.unread).chain(&self.forgetful).cloned().collect()
    }

    /// Whether the ledger's own head cannot be booted, though no later one may be known.
    fn fails_its_check(&self) -> bool {
        self.force.is_some() && (self.is_ahead || !self.silent.is_empty() || !self.forgetful.is_empty())
    }

    pub(super) fn stands(&self) -> bool {
        !self.lost.is_empty() || self.fails_its_check()
    }

    /// The ledger's head, and then the lost ones.
    pub fn heads(&self) -> impl Iterator<Item = &Lineage> + Clone {
        self.in_ledger.iter().chain(self.lost.iter().map(|branch| &branch.lineage))
    }

    /// Whether another head, or one that a silent host has seen, may have writes that `kept` lacks.
    pub(super) fn may_give_up_writes(&self, kept: Kept) -> bool {
        // The dates that an earlier reinstatement gave are as good as writes.
        let has_more = |other: &Lineage| {
            !kept.has_writes_of(other) || other.head().undone_at() > kept.head().undone_at()
        };
        let is_left_out = |tail: &Tail| tail.kind != TailKind::Unbroken || Some(tail) != kept.tail;
        !self.unexplained.is_empty()
            || !self.unheard().is_empty()
            || self.heads().any(has_more)
            || self.tails.iter().any(is_left_out)
    }

    /// The suspension, revocations and rotations of the other heads, which hold whichever is kept.
    pub fn withdrawals(&self, kept: &Lineage) -> Withdrawals {
        Withdrawals::of(kept, &Vec::from_iter(self.heads()), &self.history)
    }

    /// Whether `kept` gives up nothing of `other`, once it has lost what the other heads have withdrawn.
    fn merges(&self, kept: &Lineage, other: &Lineage) -> bool {
        let (ours, theirs, withdrawals) = (kept.head(), other.head(), self.withdrawals(kept));
        let (mut merged, wanted) = (ours.descriptor().clone(), theirs.descriptor());
        withdrawals.apply(&mut merged.grants, wanted.grants.suspended_since.unwrap_or_default());
        match withdrawals.rotates {
            Some(Rotation::Fresh) => return false,
            Some(Rotation::To(secret)) => merged.sealed_secret = secret,
            None => {}
        }
        let is_alike = (&merged.sealed_secret, merged.quota_bytes, &merged.grants, ours.is_deleted())
            == (&wanted.sealed_secret, wanted.quota_bytes, &wanted.grants, theirs.is_deleted());
        kept.covers(other) || is_alike && ours.era() >= theirs.era() && kept.has_writes_of(other)
    }

    /// Whether going on from `kept` is proved to give up nothing of `other`.
    pub fn keeps_all_of(&self, kept: Kept, other: Kept) -> bool {
        kept.has_version_of(other) && (kept.covers(&other) || self.merges(&kept, &other))
    }

    /// Each head, followed by its tails. A presumed head only stands for those.
    pub fn options(&self) -> impl Iterator<Item = Kept<'_>> {
        self.heads().flat_map(|lineage| {
            let tails = self.tails.iter().filter(|tail| tail.is_of(lineage)).map(Some);
            let is_offered = !lineage.head().is_presumed() || tails.clone().next().is_none();
            is_offered.then_some(None).into_iter().chain(tails).map(move |tail| Kept { lineage, tail })
        })
    }

    pub fn find(&self, hash: &str) -> Option<Kept<'_>> {
        self.options().find(|kept| kept.hash().to_string().starts_with(hash))
    }

    /// `gone` are hosts that the operator does not wait for.
    fn choose(&self, keep: &Keep, gone: &[HostName]) -> Result<Kept<'_>, Obstacle> {
        if let Keep::Head(hash) = keep
            && let Some(chosen) = self.find(hash)
        {
            return Ok(chosen);
        }
        let era = self.in_ledger.as_ref().map_or(Era(0), |lineage| lineage.head().era());
        let rivals = self.heads().filter(|lineage| lineage.head().era() >= era);
        if self.in_ledger.is_some() && rivals.clone().count() == 1 && !self.fails_its_check() {
            return Err(Obstacle::Settled);
        }
        if *keep == Keep::Ledger {
            return self.in_ledger.as_ref().map(Kept::from).ok_or(Obstacle::NotInLedger);
        }
        let default = self.default_among(rivals);
        let loss = if default.is_ok() { Loss::OneLine } else { Loss::Forked };
        let evidence = Evidence { loss, unheard: Vec::from_iter(self.unheard()) };
        match evidence.judge(Asker::Operator { without: gone }) {
            Ruling::Wait(hosts) => {
                let among =
                    |set: &BTreeSet<_>| Vec::from_iter(hosts.iter().filter(|it| set.contains(*it)).cloned());
                Err(match (among(&self.silent), among(&self.unread)) {
                    (silent, _) if !silent.is_empty() => Obstacle::Silent(silent),
                    (_, unread) if !unread.is_empty() => Obstacle::Unread(unread),
                    _ => Obstacle::Forgetful(hosts),
                })
            }
            Ruling::Serve | Ruling::Choose | Ruling::Refuse => default,
        }
    }

    /// What gives up nothing that the hosts which have answered keep.
    fn default_among<'a>(
        &'a self,
        rivals: impl Iterator<Item = &'a Lineage> + Clone,
    ) -> Result<Kept<'a>, Obstacle> {
        // Of heads with the same writes, a descendant knows better where they are kept.
        let unrelated = |lineage: &&Lineage| {
            rivals.clone().filter(|it| lineage.has(&it.head().last) != Some(true)).count()
        };
        let fit = rivals.clone().filter(|lineage| rivals.clone().all(|other| lineage.covers(other)));
        let merged = rivals.clone().filter(|lineage| rivals.clone().all(|other| self.merges(lineage, other)));
        let lineage = fit.min_by_key(unrelated).or(merged.min_by_key(unrelated)).ok_or(Obstacle::Forked)?;
        let tail = self.tails.iter().find(|tail| tail.is_of(lineage));
        let is_another =
            |it: &&Tail| it.kind != TailKind::Earlier && tail.is_none_or(|own| own.version != it.version);
        if self.tails.iter().filter(is_another).any(|other| rivals.clone().any(|it| other.is_of(it))) {
            return Err(Obstacle::Tangled);
        }
        if rivals.clone().any(|it| self.unexplained.contains(it.head())) {
            return Err(Obstacle::Damaged);
        }
        match tail.map(|tail| tail.kind) {
            None if lineage.head().is_presumed() => Err(Obstacle::Tangled),
            None | Some(TailKind::Unbroken) => Ok(Kept { lineage, tail }),
            Some(TailKind::Broken | TailKind::Unproved) => Err(Obstacle::Tangled),
            Some(TailKind::Earlier) => Err(Obstacle::Unheld),
        }
    }

    /// The running hosts that only the other heads name. On their branch the tenant may have moved, and taken with it the
    /// bytes that `kept` needs.
    pub(super) fn other_holders(&self, kept: &Lineage) -> Vec<HostName> {
        let is_other = |host: &HostName| kept.head().descriptor().holders().all(|holder| holder != host);
        self.holders().into_iter().filter(is_other).collect()
    }
}

impl Disputed {
    /// What to keep of each tenant, in the order in which the ledger can take the fences. No tenant is ever deleted to
    /// free the name, unless its own tombstone is what is kept.
    pub fn choose(&self, keep: &Keep, gone: &[HostName]) -> Vec<(&Dispute, Result<Kept<'_>, Obstacle>)> {
        let mut choices: Vec<_> = self.tenants.iter().map(|it| (it, it.choose(keep, gone))).collect();
        let is_deleted = |kept: &Result<Kept, _>| kept.as_ref().is_ok_and(|it| it.head().is_deleted());
        let is_named = |dispute: &Dispute| matches!(keep, Keep::Head(hash) if dispute.find(hash).is_some());
        choices.sort_by_key(|(dispute, kept)| {
            (dispute.in_ledger.is_none(), !is_deleted(kept), !is_named(dispute))
        });
        let claimants =
            choices.iter().filter(|(it, kept)| it.in_ledger.is_none() && !is_deleted(kept)).count();
        let mut living = self.living;
        for (dispute, kept) in choices.iter_mut().filter(|(_, kept)| kept.is_ok()) {
            match living {
                Some(other) if other != dispute.tenant => {
                    *kept = Err(if is_deleted(kept) { Obstacle::Deleted } else { Obstacle::NameTaken(other) })
                }
                None if claimants > 1 && !is_deleted(kept) && !is_named(dispute) => {
                    *kept = Err(Obstacle::Forked)
                }
                _ => living = (!is_deleted(kept)).then_some(dispute.tenant),
            }
        }
        choices
    }
}
