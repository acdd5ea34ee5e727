//! Checking a chain with its public key alone.
//!
//! Anchors expire long before fences, so a chain is read with gaps. Across a gap nothing is assumed: the audit
//! checks what the two sides must still agree on, and reports the slots that it could not see.

use keelbox_chain::{FenceKind, Head, PublicKey, Record, Rejection, Slot, TenantId, TenantName};
use serde::Serialize;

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
    /// An unbroken run of hashes leads from the receipt to the head.
    Descends,
    /// Nothing contradicts the receipt, but expiry has removed links between it and the head.
    Unprovable {
        /// The first missing slots at or after the receipt.
        expired: Slots,
        /// The fence of the receipt's generation is still there, and is the one that the receipt names.
        generation_confirmed: bool,
    },
    /// A later restore or deletion gave up the tenant's state, openly.
    GivenUp { slot: Slot, by: &'static str },
    /// The tenant's key signed the receipt, and yet the chain does not hold it.
    Contradicted { cause: &'static str },
    /// The tenant's key did not sign it.
    Foreign,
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
    pub expired: Vec<Slots>,
    pub restores: Vec<Slot>,
    pub receipt: Option<Standing>,
}

/// An audit under way. Give it the retained records in order.
pub struct Audit {
    head: Head,
    receipt: Option<Record>,
    findings: Findings,
    fence: Option<Record>,
    last: Option<Record>,
    contradiction: Option<&'static str>,
    generation_confirmed: bool,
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
            restores: Vec::new(),
            receipt: None,
        };
        Ok(Self {
            head,
            receipt,
            findings,
            fence: None,
            last: None,
            contradiction: None,
            generation_confirmed: false,
        })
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
        if record.slot() > self.next_slot() {
            self.findings.expired.push(Slots { first: self.next_slot(), last: Slot(record.slot().0 - 1) });
        }
        self.compare_with_receipt(&record);
        match record.fence() {
            Some(fence) => {
                if matches!(fence.kind, FenceKind::Restore { .. }) {
                    self.findings.restores.push(record.slot());
                }
                self.findings.fences += 1;
                self.fence = Some(record.clone());
            }
            None => self.findings.anchors += 1,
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
        if let Some(fence) = self.fence.clone().filter(|fence| fence.generation() == last.generation()) {
            let before = Head { fence, last: last.clone() };
            if adjacent {
                return before.admits(record);
            }
            require(!before.is_deleted(), Rejection::Deleted)?;
        }
        require(record.slot() > last.slot(), Rejection::SlotTaken)?;
        require(!adjacent || record.previous() == last.hash(), Rejection::WrongPrevious)?;
        // Fences outlive anchors, so an anchor of a new generation cannot come without its fence.
        let in_order = match record.fence() {
            Some(_) => record.generation().number > last.generation().number,
            None => record.generation() == last.generation(),
        };
        require(in_order, Rejection::WrongGeneration)
    }

    fn compare_with_receipt(&mut self, record: &Record) {
        let Some(receipt) = &self.receipt else { return };
        let (ours, theirs) = (record.generation(), receipt.generation());
        self.generation_confirmed |= ours == theirs;
        let other_holder = (record.slot() == receipt.slot() && record != receipt)
            || (record.slot() == receipt.slot().next() && record.previous() != receipt.hash());
        if other_holder {
            self.contradiction = Some("another record holds its slot");
        } else if ours.number == theirs.number && ours != theirs {
            self.contradiction = Some("its generation never owned the chain");
        } else if ours.number > theirs.number && record.slot() <= receipt.slot() {
            self.contradiction = Some("its generation had been fenced before its slot");
        } else if ours.number < theirs.number && record.slot() > receipt.slot() {
            self.contradiction = Some("its generation had not begun at its slot");
        } else if record.slot() > receipt.slot() && record.version().number < receipt.version().number {
            self.contradiction = Some("a later record names an older version");
        }
    }

    pub fn finish(mut self) -> Result<Findings, Broken> {
        if self.next_slot() <= self.head.slot() {
            self.step(self.head.last.clone())?;
        }
        if self.last.as_ref() != Some(&self.head.last) || self.fence.as_ref() != Some(&self.head.fence) {
            return Err(broken(&self.head.last, "the history does not end in the head"));
        }
        self.findings.receipt = self.receipt.as_ref().map(|receipt| self.standing(receipt));
        Ok(self.findings)
    }

    fn standing(&self, receipt: &Record) -> Standing {
        let findings = &self.findings;
        if receipt.tenant() != findings.id || receipt.verify(&findings.public_key).is_err() {
            return Standing::Foreign;
        }
        let past_the_end = (receipt.slot() > findings.anchor).then_some("the chain ends before its slot");
        if let Some(cause) = past_the_end.or(self.contradiction) {
            return Standing::Contradicted { cause };
        }
        if let Some(&slot) = findings.restores.iter().find(|&&slot| slot > receipt.slot()) {
            return Standing::GivenUp { slot, by: "a restore" };
        }
        if findings.deleted {
            return Standing::GivenUp { slot: findings.anchor, by: "the tenant's deletion" };
        }
        // A gap that ends with the receipt itself does no harm, since the next record names its hash.
        match findings.expired.iter().find(|gap| gap.last > receipt.slot()) {
            None => Standing::Descends,
            Some(gap) => Standing::Unprovable {
                expired: Slots { first: gap.first.max(receipt.slot().next()), last: gap.last },
                generation_confirmed: self.generation_confirmed,
            },
        }
    }
}
