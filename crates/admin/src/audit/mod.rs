//! Checking a chain with its public key alone.
//!
//! Anchors and fences expire apart, each oldest first, so a chain is read with gaps. Across a gap nothing is assumed: the audit
//! checks what the two sides must still agree on, and reports the slots that it could not see. A receipt is judged by
//! the fences, which prove descent with no anchor.
//!
//! The ledger's log skips slots too. Their anchors are in the trails of the replicas that witnessed them, among others
//! that were never published, so the fences judge those as well.

mod changes;
mod hashes;

use std::collections::{BTreeMap, BTreeSet};

use hashes::Hashes;
use keelbox_chain::{
    Departure, Digest, Era, FenceKind, Generation, Head, Lineage, PublicKey, Record, Rejection, Slot, Span,
    TenantId, TenantName,
};
use serde::Serialize;

use crate::ledger::Forced;
pub use keelbox_chain::{Change, Ordered};

/// The chain breaks its rules: the ledger, or what was read from it, cannot be trusted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the chain is broken at slot {slot}: {cause}")]
pub struct Broken {
    pub slot: Slot,
    pub cause: String,
}

fn broken(record: &Record, cause: impl ToString) -> Broken {
    Broken { slot: record.slot(), cause: cause.to_string() }
}

/// The slots from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Slots {
    pub first: Slot,
    pub last: Slot,
}

/// What the chain says about a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "verdict", rename_all = "kebab-case")]
pub enum Standing {
    /// The head descends from the receipt.
    Descends,
    /// Nothing contradicts the receipt, but the fences that lead back to its generation have expired or are lost.
    Unprovable,
    /// A later restore, reinstatement or deletion gave up the tenant's state, openly.
    GivenUp { slot: Slot, by: &'static str },
    /// The tenant's key signed the receipt, and yet the chain does not hold it.
    Contradicted { cause: &'static str },
    /// The tenant's key did not sign it.
    Foreign,
}

/// What an operator kept after the ledger had gone back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Reinstatement {
    pub slot: Slot,
    pub era: Era,
    /// The head that was kept, by its place on its own branch.
    pub kept_generation: u64,
    pub kept_slot: Slot,
    pub kept_version: u64,
    /// Set if that version was found on the holders, and is not the head's own.
    pub departure: Option<Departure>,
    /// That head was the ledger's own, so all that the ledger had lost was given up, but for what a departure kept.
    pub kept_the_ledger: bool,
    /// How many of the ledger's own anchors were on another branch, and so were given up.
    pub anchors_given_up: u64,
    /// The kept branch is known only from this generation on, so a restore before it may be missing.
    pub known_from_generation: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Findings {
    pub name: TenantName,
    pub id: TenantId,
    pub public_key: PublicKey,
    pub deleted: bool,
    pub generation: u64,
    /// The newest slot.
    pub anchor: Slot,
    pub fences: u64,
    pub anchors: u64,
    /// The slots that were not seen, up to the oldest anchor that the log retains.
    pub expired: Vec<Slots>,
    /// The later ones: the log skipped them, and no trail that was read has them.
    pub skipped: Vec<Slots>,
    /// The replicas whose trails could not be read whole.
    pub unread_trails: Vec<String>,
    /// The slots of anchors that a majority witnessed, and that the chain neither holds nor has openly given up.
    pub lost: Vec<Slot>,
    /// With each reinstatement that brought back a restore which the ledger had lost.
    pub restores: Vec<Slot>,
    pub reinstatements: Vec<Reinstatement>,
    /// Each time that the chain's group went on without most of its disks, perhaps before the tenant was created.
    pub forcings: Vec<Forced>,
    /// What administrators have ordered from level 7 on, as far as the fences are retained.
    #[serde(serialize_with = "changes::flat")]
    pub changes: Vec<Ordered>,
    /// The slots of the reinstatements whose lost branches may have had earlier orders than those in `changes`.
    pub unknown_changes: Vec<Slot>,
    pub receipt: Option<Standing>,
}

/// An audit under way. Give it the retained records in order, and then the trails.
pub struct Audit {
    head: Head,
    receipt: Option<Record>,
    findings: Findings,
    fences: Vec<Record>,
    last: Option<Record>,
    hashes: Hashes,
    oldest_anchor: Option<Slot>,
    /// For each anchor that the chain contradicts, the replicas that witnessed it.
    strays: BTreeMap<Digest, BTreeSet<usize>>,
}

/// Records whose signatures have been checked, which is the slow part and can be done on many threads.
pub struct Signed(Vec<Record>);

impl Signed {
    pub fn check(records: Vec<Record>, key: &PublicKey) -> Result<Self, Broken> {
        records.iter().try_for_each(|record| record.verify(key).map_err(|error| broken(record, error)))?;
        Ok(Self(records))
    }
}

impl Audit {
    pub fn new(head: Head, receipt: Option<Record>) -> Result<Self, Broken> {
        head.verify().map_err(|error| broken(&head.last, error))?;
        let findings = Findings {
            name: head.descriptor().name.clone(),
            id: head.tenant(),
            public_key: head.descriptor().public_key,
            deleted: head.is_deleted(),
            generation: head.generation().number,
            anchor: head.slot(),
            fences: 0,
            anchors: 0,
            expired: Vec::new(),
            skipped: Vec::new(),
            unread_trails: Vec::new(),
            lost: Vec::new(),
            restores: Vec::new(),
            reinstatements: Vec::new(),
            forcings: Vec::new(),
            changes: Vec::new(),
            unknown_changes: Vec::new(),
            receipt: None,
        };
        let (fences, last, hashes, oldest_anchor, strays) = Default::default();
        Ok(Self { head, receipt, findings, fences, last, hashes, oldest_anchor, strays })
    }

    pub fn records_seen(&self) -> u64 {
        self.findings.fences + self.findings.anchors
    }

    pub fn take(&mut self, records: Signed) -> Result<(), Broken> {
        records.0.into_iter().try_for_each(|record| self.step(record))
    }

    fn step(&mut self, record: Record) -> Result<(), Broken> {
        // The newest fence and the head never expire, but the files that held them may have.
        if self.next_slot() <= self.head.fence.slot() && self.head.fence.slot() < record.slot() {
            self.step(self.head.fence.clone())?;
        }
        self.follows(&record).map_err(|why| broken(&record, why))?;
        self.hashes.add(&record);
        match record.fence() {
            Some(fence) => {
                match fence.kind {
                    FenceKind::Restore { .. } => self.findings.restores.push(record.slot()),
                    FenceKind::Reinstate { kept, .. } => {
                        self.findings
                            .restores
                            .extend(self.brings_a_restore(&record).then_some(record.slot()));
                        self.findings
                            .reinstatements
                            .push(self.reinstatement(&record, kept == record.previous()));
                    }
                    _ => {}
                }
                self.findings.fences += 1;
                self.fences.push(record.clone());
            }
            None => {
                self.findings.anchors += 1;
                self.oldest_anchor.get_or_insert(record.slot());
            }
        }
        self.last = Some(record);
        Ok(())
    }

    fn next_slot(&self) -> Slot {
        self.last.as_ref().map_or(Slot(0), |last| last.slot().next())
    }

    fn follows(&self, record: &Record) -> Result<(), Rejection> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        let same_tenant = record.fence().is_none_or(|fence| {
            fence.descriptor.name == self.findings.name
                && fence.descriptor.public_key == self.findings.public_key
        });
        require(same_tenant && record.tenant() == self.findings.id, Rejection::WrongTenant)?;
        let Some(last) = &self.last else {
            return if record.slot() == Slot(0) { Head::start(record.clone()).map(drop) } else { Ok(()) };
        };
        let adjacent = record.slot() == last.slot().next();
        if let Some(fence) =
            self.fences.last().cloned().filter(|fence| fence.generation() == last.generation())
        {
            let before = Head { fence, last: last.clone() };
            if adjacent {
                return before.admits(record);
            }
            require(!before.is_deleted(), Rejection::Deleted)?;
        }
        require(record.slot() > last.slot(), Rejection::SlotTaken)?;
        require(!adjacent || record.previous() == last.hash(), Rejection::WrongPrevious)?;
        let is_later = record.generation().number > last.generation().number;
        let in_order = match record.fence() {
            Some(_) => is_later,
            // Its fence may have expired in the gap, unless an older one is still there.
            None if !adjacent && self.fences.is_empty() && is_later => true,
            None => record.generation() == last.generation(),
        };
        require(in_order, Rejection::WrongGeneration)
    }

    /// Whether `fence`, which is the next record, descends from a restore that no record before it does.
    fn brings_a_restore(&self, fence: &Record) -> bool {
        fence.ancestors().iter().any(|span| {
            span.is_restore && !self.knows(span.generation) && !self.may_be_a_departure(span, fence)
        })
    }

    /// A span marks a restore and a departure alike. Without its fence, only the eras of the fences around it can show that
    /// it was no reinstatement. `later` is one that descends from it.
    fn may_be_a_departure(&self, span: &Span, later: &Record) -> bool {
        if !span.is_restore || self.fences.iter().any(|it| it.generation() == span.generation) {
            return false;
        }
        let (head, number) = (head_at(later), span.generation.number);
        let lineage = Lineage::read(&self.fences, &head);
        let line = || self.fences.iter().filter(|it| lineage.has(it) == Some(true));
        let before =
            line().rfind(|it| it.generation().number < number).map_or(Era(0), |it| head_at(it).era());
        let after = line().find(|it| it.generation().number > number).unwrap_or(later);
        head_at(after).era().0 > before.0 + if is_reinstatement(after) { 1 } else { 0 }
    }

    /// Whether a fence so far began or names `generation`.
    fn knows(&self, generation: Generation) -> bool {
        let tells = |it: &Record| {
            it.generation() == generation || it.ancestors().iter().any(|it| it.generation == generation)
        };
        self.fences.iter().any(tells)
    }

    /// Describes `fence`, which is the next record.
    fn reinstatement(&self, fence: &Record, kept_the_ledger: bool) -> Reinstatement {
        let carried = fence.ancestors();
        let (oldest, kept) = (carried[0], carried[carried.len() - 1]);
        // Back through the ledger's own generations, to the fork.
        let (mut anchors_given_up, mut end) = (0, fence.slot().0);
        for own in
            self.fences.iter().rev().take_while(|it| it.generation().number >= oldest.generation.number)
        {
            let shared = carried.iter().find(|span| span.generation == own.generation());
            anchors_given_up += (end - 1).saturating_sub(shared.map_or(own.slot(), |span| span.last).0);
            end = own.slot().0;
            if shared.is_some() || matches!(own.fence().map(|it| it.kind), Some(FenceKind::Reinstate { .. }))
            {
                break;
            }
        }
        let is_joined = oldest.first == Slot(0) || carried.iter().any(|span| self.knows(span.generation));
        let unclear = carried.iter().rfind(|span| self.may_be_a_departure(span, fence));
        Reinstatement {
            slot: fence.slot(),
            era: head_at(fence).era(),
            kept_generation: kept.generation.number,
            kept_slot: kept.last,
            kept_version: fence.version().number,
            departure: fence.departure(),
            kept_the_ledger,
            anchors_given_up,
            known_from_generation: unclear
                .map(|span| span.generation.number + 1)
                .or((!is_joined).then_some(oldest.generation.number)),
        }
    }

    fn reach_head(&mut self) -> Result<(), Broken> {
        if self.next_slot() <= self.head.slot() {
            self.step(self.head.last.clone())?;
        }
        if self.last.as_ref() != Some(&self.head.last) || self.fences.last() != Some(&self.head.fence) {
            return Err(broken(&self.head.last, "the history does not end in the head"));
        }
        Ok(())
    }

    /// Whether this very record has been checked already.
    pub fn has(&self, record: &Record) -> bool {
        self.hashes.has(record)
    }

    /// Takes anchors from the trail of one of the group's `members`, in any order. A copy of a trail has no `witness`.
    pub fn take_trail(
        &mut self,
        witness: Option<usize>,
        members: usize,
        anchors: Signed,
    ) -> Result<(), Broken> {
        self.reach_head()?;
        for anchor in anchors.0 {
            if self.is_in_its_generation(&anchor) {
                if !self.hashes.allows(&anchor) {
                    return Err(broken(&anchor, "its generation has signed two histories"));
                }
                self.findings.anchors += u64::from(!self.has(&anchor));
                self.hashes.add(&anchor);
            } else if let Some(member) = witness
                && anchor.slot() <= self.head.slot()
                && matches!(self.standing(&anchor), Standing::Contradicted { .. })
            {
                let witnesses = self.strays.entry(anchor.hash()).or_default();
                if witnesses.insert(member) && witnesses.len() == members / 2 + 1 {
                    self.findings.lost.push(anchor.slot());
                }
            }
        }
        Ok(())
    }

    pub fn note_unread_trail(&mut self, replica: String) {
        self.findings.unread_trails.push(replica);
    }

    /// Whether the ledger gave the record's slot to the record's generation.
    fn is_in_its_generation(&self, record: &Record) -> bool {
        let begun = &self.fences[..self.fences.partition_point(|fence| fence.slot() <= record.slot())];
        record.slot() <= self.head.slot()
            && begun.last().is_some_and(|it| it.generation() == record.generation())
    }

    pub fn finish(mut self) -> Result<Findings, Broken> {
        self.reach_head()?;
        (self.findings.expired, self.findings.skipped) =
            self.hashes.unseen().partition(|gap| self.oldest_anchor.is_none_or(|oldest| gap.last < oldest));
        self.findings.lost.sort_unstable();
        (self.findings.changes, self.findings.unknown_changes) = changes::ordered(&self.fences);
        self.findings.receipt = self.receipt.as_ref().map(|receipt| self.standing(receipt));
        Ok(self.findings)
    }

    fn standing(&self, receipt: &Record) -> Standing {
        let findings = &self.findings;
        if receipt.tenant() != findings.id || receipt.verify(&findings.public_key).is_err() {
            return Standing::Foreign;
        }
        if self.is_in_its_generation(receipt) && !self.hashes.allows(receipt) {
            return Standing::Contradicted { cause: "another record holds its slot" };
        }
        let (lineage, generation) = (Lineage::read(&self.fences, &self.head), receipt.generation());
        let is_later = |number: u64| number > generation.number;
        let departures =
            || self.fences.iter().filter(|it| it.departure().is_some() && lineage.has(it) == Some(true));
        let mut has = if departures().any(|it| keeps_commit_of(it, receipt)) {
            Some(true)
        } else {
            // A lost departure may have kept commits past the end of the receipt's generation.
            let next = lineage.spans().skip_while(|span| span.generation != generation).nth(1);
            let may_be_kept = next.is_some_and(|span| self.may_be_a_departure(&span, &self.head.fence));
            lineage.has(receipt).filter(|&has| has || !may_be_kept)
        };
        if has == Some(false) {
            // A reinstatement has a higher generation than every head that its operator was told of.
            let later =
                self.fences.iter().filter(|it| is_reinstatement(it) && is_later(it.generation().number));
            let mut lacking =
                later.filter(|it| Lineage::read(&self.fences, &head_at(it)).has(receipt) != Some(true));
            return match lacking.next() {
                Some(fence) => Standing::GivenUp { slot: fence.slot(), by: "a reinstatement" },
                None if findings.generation < generation.number => {
                    Standing::Contradicted { cause: "the chain ends before its generation" }
                }
                None if lineage.spans().any(|span| span.generation == generation) => {
                    Standing::Contradicted { cause: "its generation ends before its slot" }
                }
                None => Standing::Contradicted { cause: "its generation never owned the chain" },
            };
        }
        for span in lineage.spans().filter(|span| span.is_restore && is_later(span.generation.number)) {
            // Numbers fall only at a restore or at a departure, and an earlier one of those has been judged already.
            match departures().find(|it| it.generation() == span.generation) {
                Some(it) if is_unbroken(it) && receipt.version().number <= it.version().number => {}
                Some(_) => return Standing::GivenUp { slot: span.first, by: "a reinstatement" },
                None if self.may_be_a_departure(&span, &self.head.fence) => has = None,
                None => return Standing::GivenUp { slot: span.first, by: "a restore" },
            }
        }
        match has {
            _ if findings.deleted => Standing::GivenUp { slot: findings.anchor, by: "the tenant's deletion" },
            Some(_) => Standing::Descends,
            None => Standing::Unprovable,
        }
    }
}

fn head_at(fence: &Record) -> Head {
    Head { fence: fence.clone(), last: fence.clone() }
}

fn is_reinstatement(fence: &Record) -> bool {
    matches!(fence.fence().map(|it| it.kind), Some(FenceKind::Reinstate { .. }))
}

fn is_unbroken(fence: &Record) -> bool {
    fence.departure().is_some_and(|it| it.is_unbroken)
}

/// Whether `fence` has kept the commit that `anchor` names, though the anchor itself was lost. One generation's commits are one line.
fn keeps_commit_of(fence: &Record, anchor: &Record) -> bool {
    let (generation, kept) = (anchor.generation(), fence.version());
    is_unbroken(fence)
        && fence.ancestors().last().is_some_and(|span| span.generation == generation)
        && kept.segment.generation == generation.number
        && anchor.version().number <= kept.number
}
