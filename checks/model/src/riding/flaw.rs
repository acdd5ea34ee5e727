//! The shortcuts that riding must not take.

/// Each shortcut must yield a violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Flawless,
    /// The witnesses' files and Raft's heads are promised to hold every anchor, and no witness skips a slot.
    FilesAreHistory,
    /// A resent anchor is called published if its slot is taken and some witness's file has it.
    VerdictFromFiles,
    /// It is called published if the head has reached its slot, in whatever generation.
    VerdictBySlot,
    /// A power cut keeps an anchor and tears its cargo, and the restart keeps the anchor.
    CargoInOwnFile,
    /// A file does not say what was declined, so a restart takes an anchor that came late.
    ReplayTakesDeclined,
    /// A file cannot be read alone, so a restart drops a rider whose earlier cargo was in a file that has been used again.
    FileNeedsEarlierFile,
    /// A witness takes a riding anchor though it lacks earlier cargo.
    RiderSkipsCargo,
    /// An anchor carries only the deadlines of its own commits.
    OwnDeadlineOnly,
    /// A bare anchor drops the cargo of later slots too.
    BareDropsLaterCargo,
    /// A row takes the anchor that came last.
    ResendLowersRow,
    /// A collection takes the row with the highest slot, in whatever generation.
    NewestBySlot,
    WordIgnoresGeneration,
    /// A word lets inherited cargo go, though no anchor has followed the fence.
    WordDropsInherited,
    /// A collection returns the newest anchor with its own cargo only.
    CollectsNewestCargoOnly,
    /// A collection takes cargo from one witness of its majority, as if every witness had been sent every rider.
    CollectsOneWitnessesCargo,
    /// A head read reports only anchors whose word has come.
    ReadSkipsRiders,
    /// A head read reports the newest anchor, and keeps it out of Raft.
    ReadCommitsNothing,
    BarTakesRows,
    FirstAnchorRides,
    /// A checkpoint's small commit rides, and its bulk bytes stay behind.
    CheckpointRides,
    /// An anchor goes bare to the leader before it is durable.
    LeaderGetsItEarly,
    ReplySkipsDurability,
    ReplySkipsPublication,
    /// An owner whose holders fail calls every write that is not durable "not applied".
    DeniesWhatRode,
    StartDropsCargo,
    FenceDropsCargo,
    FenceAsksOneWitness,
    /// A boot whose folder lacks the version goes by a head that came without its cargo, as in a rejection or from a peer.
    BootSkipsLedger,
    BootAsksHoldersFirst,
    /// A boot that can read the cargo's bytes does not sync them.
    BootLeavesCargoUnsynced,
    /// A host notes an anchor as seen because a head read gave it.
    SeenFromHeadRead,
}
