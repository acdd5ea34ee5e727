//! Why a commit does not ride.

/// Of several reasons, the first counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bare {
    /// Its version needs more than its own bytes.
    Contents,
    /// Too few holders are whole, or they lack room.
    FewHolders,
    LateHolders,
    /// It is large, or its generation's first.
    SizeOrFirst,
    FullTick,
    /// Its tenant, its host or its group has all the cargo that it may.
    CargoLimit,
    /// No majority is witnessing and answering.
    FewWitnesses,
    /// The answers of most are overdue.
    Overdue,
    /// The path loses packets, and its links have no room to spare.
    Lossy,
    /// Most links have shown a queue.
    Narrow,
}

impl Bare {
    /// The label of its counter.
    pub fn name(self) -> &'static str {
        match self {
            Self::Contents => "contents",
            Self::FewHolders => "few_holders",
            Self::LateHolders => "late_holders",
            Self::SizeOrFirst => "size_or_first",
            Self::FullTick => "full_tick",
            Self::CargoLimit => "cargo_limit",
            Self::FewWitnesses => "few_witnesses",
            Self::Overdue => "overdue",
            Self::Lossy => "lossy",
            Self::Narrow => "narrow",
        }
    }

    /// It applies unless the commit `passes`.
    pub fn unless(self, passes: bool) -> Result<(), Self> {
        if passes { Ok(()) } else { Err(self) }
    }
}
