//! The end of a chain, and the rule for what may follow it.
//!
//! A record follows a head only if it takes the next slot and names the head's hash. An anchor must carry the
//! head's generation. A fence must carry the next generation and the head's version, so a successor always
//! starts from everything that its predecessor could have acknowledged. Only a restore or a reinstatement names another
//! version, and only a reinstatement raises the era or skips generations.

use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};

use crate::{
    BootId, Departure, Descriptor, Digest, Era, Fence, FenceKind, Generation, Invalid, Lineage, Record,
    SigningKey, Slot, Span, TenantId, Version,
    record::{Ancestry, Body, Kind},
};

/// How many generations an ordinary fence names. A holder that has missed no more than this needs no history from the
/// ledger, which covers a failover, the change of mirrors after it, and the way home.
const NAMED_ANCESTORS: usize = 4;

/// Why a record cannot be appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the tenant has no chain")]
    NoChain,
    #[error("the name belongs to another tenant")]
    NameTaken,
    #[error("the tenant is deleted")]
    Deleted,
    #[error("the slot is taken")]
    SlotTaken,
    #[error("the slot is past the next one")]
    SlotAhead,
    #[error("the record does not name the head's hash")]
    WrongPrevious,
    #[error("the record has the wrong generation")]
    WrongGeneration,
    #[error("the fence does not carry the head's version")]
    WrongVersion,
    #[error("the record is of another tenant, or changes the tenant's name or key")]
    WrongTenant,
    #[error("only slot 0 creates a tenant")]
    MisplacedCreation,
    #[error("the fence is not signed by the tenant's key")]
    BadSignature,
    #[error("the generation is barred from further anchors")]
    Barred,
    #[error("it came after its deadline")]
    Late,
    #[error("the fence has the wrong era")]
    WrongEra,
    /// From level 9 on.
    #[error("the copy has been given up, since the host that made it was silent")]
    Abandoned,
}

/// A chain's newest fence and its last record, which may be that fence.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Head {
    pub fence: Record,
    pub last: Record,
}

#[derive(Deserialize)]
struct Unchecked {
    fence: Record,
    last: Record,
}

impl TryFrom<Unchecked> for Head {
    type Error = Invalid;
    fn try_from(Unchecked { fence, last }: Unchecked) -> Result<Self, Invalid> {
        Self::join(fence, last)
    }
}

/// What a reinstatement may change of the head that it keeps.
pub struct Terms {
    pub descriptor: Descriptor,
    /// The time, if it gives writes up.
    pub undone_at: Option<u64>,
    /// Another version, and whether that is proved to be on one line with the head's.
    pub version: Option<(Version, bool)>,
}

impl Terms {
    pub fn of(head: &Head) -> Self {
        Self { descriptor: head.descriptor().clone(), undone_at: None, version: None }
    }
}

impl Head {
    /// Fails unless `last` is of the generation that `fence` begins. Their signatures are not checked.
    pub fn join(fence: Record, last: Record) -> Result<Self, Invalid> {
        let head = Self { fence, last };
        head.check_related().map(|()| head)
    }

    /// The head of a new chain, if `record` is a creation, or reinstates a tenant that the ledger has lost altogether.
    /// Its signature is not checked.
    pub fn start(record: Record) -> Result<Self, Rejection> {
        let is_first = (record.slot(), record.previous()) == (Slot(0), Digest::ZERO);
        match record.fence().map(|fence| fence.kind) {
            Some(FenceKind::Create) => {
                let (generation, version) = (record.generation().number, record.version());
                let is_recovered =
                    version.segment.is_of_restore() && version.segment.generation == generation;
                let is_new = (generation, version) == (1, Version::EMPTY) || generation > 1 && is_recovered;
                require(is_first && is_new && record.ancestors().is_empty(), Rejection::MisplacedCreation)?;
            }
            Some(FenceKind::Reinstate { .. }) if is_first => {
                require(record.era() > Era(0), Rejection::WrongEra)?
            }
            _ => return Err(Rejection::NoChain),
        }
        Ok(Self { fence: record.clone(), last: record })
    }

    pub fn tenant(&self) -> TenantId {
        self.last.tenant()
    }

    pub fn generation(&self) -> Generation {
        self.fence.generation()
    }

    pub fn era(&self) -> Era {
        self.fence.era()
    }

    /// When a reinstatement last gave writes up, in milliseconds of the ledger's time. Each fence passes that on.
    pub fn undone_at(&self) -> Option<u64> {
        self.fence.undone_at()
    }

    /// Orders the generations of one tenant, where no dispute stands. It proves no descent: a [`Lineage`] does.
    pub fn rank(&self) -> (Era, u64) {
        (self.era(), self.generation().number)
    }

    /// The head's own generation, as far as it goes.
    pub fn span(&self) -> Span {
        Span::of(&self.fence, self.slot())
    }

    /// The head as it was when its generation began.
    pub fn at_fence(&self) -> Self {
        Self { fence: self.fence.clone(), last: self.fence.clone() }
    }

    pub fn slot(&self) -> Slot {
        self.last.slot()
    }

    pub fn version(&self) -> Version {
        self.last.version()
    }

    pub fn descriptor(&self) -> &Descriptor {
        &self.newest_fence().descriptor
    }

    pub fn is_deleted(&self) -> bool {
        matches!(
            self.newest_fence().kind,
            FenceKind::Tombstone | FenceKind::Reinstate { is_tombstone: true, .. }
        )
    }

    fn newest_fence(&self) -> &Fence {
        self.fence.fence().expect("a head's fence is a fence")
    }

    fn check_related(&self) -> Result<(), Invalid> {
        let related = self.fence.fence().is_some()
            && self.last.tenant() == self.fence.tenant()
            && self.last.generation() == self.fence.generation();
        if related { Ok(()) } else { Err(Invalid::Unrelated) }
    }

    /// Checks that both records belong together and are signed by the descriptor's public key.
    pub fn verify(&self) -> Result<(), Invalid> {
        self.check_related()?;
        let key = &self.descriptor().public_key;
        self.fence.verify(key)?;
        if self.last == self.fence { Ok(()) } else { self.last.verify(key) }
    }

    /// The anchor that names `version` in the next slot.
    pub fn anchor(&self, version: Version, key: &SigningKey) -> Record {
        let Generation { number, fence } = self.generation();
        self.next(number, version, Kind::Anchor { fence }, key)
    }

    /// The fence that starts the next generation at this head's version.
    pub fn next_fence(
        &self,
        kind: FenceKind,
        descriptor: Descriptor,
        boot_id: BootId,
        key: &SigningKey,
    ) -> Record {
        self.fence_at(
            self.version(),
            Fence { kind, boot_id, descriptor, asked_by: None, orders: Vec::new() },
            key,
        )
    }

    /// The fence that starts the next generation at `target`, giving up what came after it.
    pub fn restore(
        &self,
        target: Version,
        authorisation: Digest,
        descriptor: Descriptor,
        boot_id: BootId,
        key: &SigningKey,
    ) -> Record {
        self.fence_at(
            target,
            Fence {
                kind: FenceKind::Restore { authorisation },
                boot_id,
                descriptor,
                asked_by: None,
                orders: Vec::new(),
            },
            key,
        )
    }

    fn fence_at(&self, version: Version, fence: Fence, key: &SigningKey) -> Record {
        let earlier = self.fence.ancestors();
        let spans = [&earlier[earlier.len().saturating_sub(NAMED_ANCESTORS - 1)..], &[self.span()]].concat();
        let (era, undone_at, salvaged) = (self.era(), self.undone_at(), self.fence.salvaged());
        let ancestry = Ancestry { era, spans, undone_at, departure: None, salvaged };
        let kind = Kind::Fence(Box::new(fence), Some(Box::new(ancestry)));
        self.next(self.generation().number.saturating_add(1), version, kind, key)
            .at_level(self.fence.level(), key)
    }

    /// The fence that follows `in_ledger`, or begins the chain, and carries on from `kept` with the era and generation
    /// of `rank`. The ledger admits it only if those are above its own head's.
    pub fn reinstate(
        in_ledger: Option<&Self>,
        kept: &Lineage,
        rank: (Era, u64),
        boot_id: BootId,
        key: &SigningKey,
    ) -> Record {
        Self::reinstate_as(Terms::of(kept.head()), in_ledger, kept, rank, boot_id, key)
    }

    /// As [`reinstate`](Self::reinstate), on other terms than those of `kept`.
    pub fn reinstate_as(
        Terms { descriptor, undone_at, version }: Terms,
        in_ledger: Option<&Self>,
        kept: &Lineage,
        (era, generation): (Era, u64),
        boot_id: BootId,
        key: &SigningKey,
    ) -> Record {
        let head = kept.head();
        let kind = FenceKind::Reinstate { kept: head.last.hash(), is_tombstone: head.is_deleted() };
        let fence = Fence { kind, boot_id, descriptor, asked_by: None, orders: Vec::new() };
        let departure =
            version.map(|(_, is_unbroken)| Departure { from: head.version().number, is_unbroken });
        let version = version.map_or(head.version(), |(version, _)| version);
        let undone_at = undone_at.max(head.undone_at()).max(in_ledger.and_then(Self::undone_at));
        let salvaged = head.fence.salvaged().filter(|_| departure.is_none());
        let ancestry = Ancestry { era, spans: kept.newest_spans(), undone_at, departure, salvaged };
        let kind = Kind::Fence(Box::new(fence), Some(Box::new(ancestry)));
        let (slot, previous) =
            in_ledger.map_or((Slot(0), Digest::ZERO), |it| (it.slot().next(), it.last.hash()));
        Record::sign(Body { tenant: head.tenant(), slot, generation, previous, version, kind }, key)
            .at_level(head.fence.level().max(in_ledger.map(|it| it.fence.level()).unwrap_or_default()), key)
    }

    fn next(&self, generation: u64, version: Version, kind: Kind, key: &SigningKey) -> Record {
        let (tenant, slot, previous) = (self.tenant(), self.slot().next(), self.last.hash());
        Record::sign(Body { tenant, slot, generation, previous, version, kind }, key)
    }

    /// Whether `record` may follow this head. Its signature is not checked. An admitted fence names the chain's
    /// public key, so checking a fence against its own descriptor beforehand is enough.
    pub fn admits(&self, record: &Record) -> Result<(), Rejection> {
        require(record.tenant() == self.tenant(), Rejection::WrongTenant)?;
        // An anchor after an anchor is judged without the fence, which would have to be fetched from memory.
        require(
            self.last.fence().is_none() && record.fence().is_none() || !self.is_deleted(),
            Rejection::Deleted,
        )?;
        let Some(fence) = record.fence() else {
            self.precedes(record)?;
            return require(record.generation() == self.last.generation(), Rejection::WrongGeneration);
        };
        let (ours, theirs) = (self.generation().number, record.generation().number);
        if let FenceKind::Reinstate { .. } = fence.kind {
            self.precedes(record)?;
            require(theirs > ours, Rejection::WrongGeneration)?;
            require(record.era() > self.era(), Rejection::WrongEra)?;
        } else {
            if !planted::is_on(Bug::FenceIgnoresHead) {
                self.precedes(record)?;
                let restores = matches!(fence.kind, FenceKind::Restore { .. });
                require(restores || record.version() == self.version(), Rejection::WrongVersion)?;
                let names_us = record.ancestors().last().is_none_or(|parent| *parent == self.span());
                require(names_us, Rejection::WrongPrevious)?;
            }
            require(Some(theirs) == ours.checked_add(1), Rejection::WrongGeneration)?;
            require(record.era() == self.era(), Rejection::WrongEra)?;
        }
        require(fence.kind != FenceKind::Create, Rejection::MisplacedCreation)?;
        let (old, new) = (self.descriptor(), &fence.descriptor);
        require(new.name == old.name && new.public_key == old.public_key, Rejection::WrongTenant)
    }

    fn precedes(&self, record: &Record) -> Result<(), Rejection> {
        require(record.slot() > self.slot(), Rejection::SlotTaken)?;
        require(record.slot() == self.slot().next(), Rejection::SlotAhead)?;
        require(record.previous() == self.last.hash(), Rejection::WrongPrevious)
    }

    /// Moves to `record`, which this head [admits](Self::admits).
    pub fn advance(&mut self, record: Record) {
        if record.fence().is_some() {
            self.fence = record.clone();
        }
        self.last = record;
    }
}

fn require(holds: bool, otherwise: Rejection) -> Result<(), Rejection> {
    if holds { Ok(()) } else { Err(otherwise) }
}
