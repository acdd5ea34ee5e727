//! Which head a reinstatement keeps. No I/O.
//!
//! There is a default only where it gives nothing up: every holder has answered, and one head is proved to have the
//! writes of all the others. Anything else is the operator's to choose.

use std::collections::BTreeSet;

use keelbox_chain::{Era, Head, HostName, Lineage, TenantId, TenantName};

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
    /// Never empty. The ledger's head descends from none of them, and none from another, unless its history is missing.
    pub lost: Vec<Branch>,
    /// The hosts that some head names, and that have not answered.
    silent: BTreeSet<HostName>,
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

/// What the operator asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Keep {
    /// Whatever gives nothing up.
    #[default]
    All,
    Ledger,
    /// The head whose hash, in hex, begins so. Any other tenant of its name gets the default.
    Head(String),
}

/// Why nothing is done for a tenant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The lost heads are of earlier eras, so the tenant is not refused.
    Settled,
    Silent(Vec<HostName>),
    /// No head is proved to have all the others' writes, and their secret and quota.
    Forked,
    /// The ledger has no head to keep.
    NotInLedger,
    NameTaken(TenantId),
    /// It was deleted, and the ledger can take no tombstone while another tenant has the name.
    Deleted,
}

impl Dispute {
    /// `None` if the ledger has deleted the tenant, or lacks nothing that matters of what the hosts have `seen`.
    ///
    /// Without its history, a host refuses a head that `in_ledger` does not reach, whatever the other hosts could prove.
    pub(super) fn new(
        mut in_ledger: Option<Lineage>,
        has_history: bool,
        seen: Vec<(Place, Lineage)>,
        answered: &BTreeSet<HostName>,
    ) -> Option<Self> {
        let (places, mut seen): (Vec<_>, Vec<_>) = seen.into_iter().unzip();
        let tenant = seen.first()?.head().tenant();
        match &in_ledger {
            Some(lineage) if lineage.head().is_deleted() => return None,
            None if seen.iter().all(|lineage| lineage.head().is_deleted()) => return None,
            _ => {}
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
        let silent = holders.filter(|host| !answered.contains(*host)).cloned().collect();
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
        (!lost.is_empty()).then_some(Self { tenant, in_ledger, lost, silent, places, next_rank })
    }

    /// The ledger's head, and then the lost ones.
    pub fn heads(&self) -> impl Iterator<Item = &Lineage> + Clone {
        self.in_ledger.iter().chain(self.lost.iter().map(|branch| &branch.lineage))
    }

    /// Whether another head, or one that a silent host has seen, may have writes that `kept` lacks.
    pub(super) fn may_give_up_writes(&self, kept: &Lineage) -> bool {
        // The dates that an earlier reinstatement gave are as good as writes.
        let has_more = |other: &Lineage| {
            !kept.has_writes_of(other) || other.head().undone_at() > kept.head().undone_at()
        };
        !self.silent.is_empty() || self.heads().any(has_more)
    }

    pub fn find(&self, hash: &str) -> Option<&Lineage> {
        self.heads().find(|lineage| lineage.head().last.hash().to_string().starts_with(hash))
    }

    /// `gone` are hosts that the operator does not wait for.
    fn choose(&self, keep: &Keep, gone: &[HostName]) -> Result<&Lineage, Obstacle> {
        if let Keep::Head(hash) = keep
            && let Some(chosen) = self.find(hash)
        {
            return Ok(chosen);
        }
        let era = self.in_ledger.as_ref().map_or(Era(0), |lineage| lineage.head().era());
        let rivals = self.heads().filter(|lineage| lineage.head().era() >= era);
        if self.in_ledger.is_some() && rivals.clone().count() == 1 {
            return Err(Obstacle::Settled);
        }
        if *keep == Keep::Ledger {
            return self.in_ledger.as_ref().ok_or(Obstacle::NotInLedger);
        }
        let silent: Vec<_> = self.silent.iter().filter(|host| !gone.contains(host)).cloned().collect();
        if !silent.is_empty() {
            return Err(Obstacle::Silent(silent));
        }
        // Of heads with the same writes, a descendant knows better where they are kept.
        let unrelated = |lineage: &&Lineage| {
            rivals.clone().filter(|it| lineage.has(&it.head().last) != Some(true)).count()
        };
        let fit = rivals.clone().filter(|lineage| rivals.clone().all(|other| lineage.covers(other)));
        fit.min_by_key(unrelated).ok_or(Obstacle::Forked)
    }

    /// The running hosts that only the other heads name. On their branch the tenant may have moved, and taken with it the
    /// bytes that `kept` needs.
    pub(super) fn other_holders(&self, kept: &Lineage) -> Vec<HostName> {
        let mut holders = BTreeSet::from_iter(self.heads().flat_map(|it| it.head().descriptor().holders()));
        holders.retain(|host| !self.silent.contains(*host));
        holders.retain(|host| kept.head().descriptor().holders().all(|holder| holder != *host));
        holders.into_iter().cloned().collect()
    }
}

impl Disputed {
    /// What to keep of each tenant, in the order in which the ledger can take the fences. No tenant is ever deleted to
    /// free the name, unless its own tombstone is what is kept.
    pub fn choose(&self, keep: &Keep, gone: &[HostName]) -> Vec<(&Dispute, Result<&Lineage, Obstacle>)> {
        let mut choices: Vec<_> = self.tenants.iter().map(|it| (it, it.choose(keep, gone))).collect();
        let is_deleted = |kept: &Result<&Lineage, _>| kept.as_ref().is_ok_and(|it| it.head().is_deleted());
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
