//! Bugs that tests switch on, to show that the checks catch them.
//!
//! Only the feature `planted-bugs` has the switch. Without it [`is_on`] is the constant `false`, so the compiler
//! removes every planted branch.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    OneWitnessCloses,
    WitnessesNameNoStarts,
    StartForgetsCloses,
    StartTakesNoAnchors,
    ClosedWitnessAnswersResend,
    /// Raft takes the collected anchors of a generation that is barred.
    BarTakesRows,
    /// A witness's row takes the anchor that it heard last, and not the newest.
    ResendLowersRow,
    /// A start keeps a tenant's anchor with the highest slot, whatever its generation.
    NewestBySlot,
    /// A witness takes a rider though it lacks earlier cargo.
    RiderSkipsCargo,
    /// A bare anchor drops the cargo of later slots too.
    BareDropsLaterCargo,
    FenceDropsCargo,
    /// A start takes its peers' anchors over as bare ones.
    StartDropsCargo,
    /// A tenant's first rider in a witness's file has only its own parcel.
    FileNeedsEarlierFile,
    /// A witness's start looks for the noted frame, and not for those that were under way with it.
    NoteVouchesForOneFrame,
    /// A witness's appends overlap, and all use the first lane.
    LanesShareFiles,
    WordIgnoresGeneration,
    /// A rider goes bare to the leader before it is durable.
    LeaderGetsItEarly,
    FirstAnchorRides,
    FenceNeedsNoClose,
    HeadReadCollectsNothing,
    WitnessAnswersBeforeSync,
    WitnessesTellNoTime,
    /// A late answer counts for the question that was asked last.
    AnswerCountsForNewestQuestion,
    RepeatedAnswerCountsTwice,
    /// A witness's second answer adds to what it has vouched for, under the starts and the time of its first.
    RepeatedAnswersAreMerged,
    /// A majority's time is dated by the last copy of its question.
    RepeatDatesTheTime,
    OneReplicaTellsTheTime,
    LateIsFinal,
    AckBeforePublication,
    AnchorBeforeSync,
    /// A commit rides although it needs bytes that were written ahead of it.
    CheckpointRides,
    /// A riding write is acknowledged as soon as its anchor is published.
    ReplySkipsDurability,
    /// An owner whose holders fail says that a write which has ridden had no effect.
    DeniesWhatRode,
    ReplyByWrongAnchor,
    ReadSkipsFence,
    FenceIgnoresHead,
    DeleteBeforePublication,
    RollTailForward,
    BootSkipsCargo,
    /// A host notes an anchor as seen because a head read gave it.
    SeenFromHeadRead,
    LogReusedBeforeFolderSync,
    ReplicaTrustsItsDisk,
    /// A starting replica asks each peer once.
    OneRound,
    /// A start's second round checks only that each peer still names this start.
    NoAgreement,
    /// A start goes on however many of its peers have started again.
    StartIsNeverForgotten,
    /// A start goes on while any one peer has not started again.
    AnyOldPeerRemembers,
    /// A starting replica takes all logs to be of one history.
    HistoriesAlwaysMatch,
    /// A group starts however many of its disks are empty or damaged.
    LostDisksAreNotCounted,
    /// A forced group serves with no record of that.
    ForceIsNotRecorded,
    /// A forced group takes a fence whose maker has not heard the holders.
    ForcedFenceHearsNobody,
    /// A replica goes on talking to a member that it has marked.
    MarkedIsStillNamed,
    /// A member is excused once a majority has exchanged, and not all the rest.
    MajorityExcuses,
    /// A member is excused although the rest have not taken each other's anchors.
    ExcusesWithoutAnchors,
    /// A marked or excused member counts among those that would remember a start's replacement.
    ExcusedRemembers,
    /// A replica believes the excuses on a disk of another history.
    RivalExcuses,
    /// A member that the operator has given up does not count as a lost disk.
    GiveUpIsFree,
    /// A host removes any copy whose head does not name it.
    UnnamedCopyIsNeedless,
    /// A host removes a copy whose id is not that of its name's head.
    NamesakeIsDeleted,
    /// A node starts on any disk.
    EveryDiskIsOwn,
    /// A generation takes the sessions of the one before it, whatever its fence grants.
    SessionOutlivesItsGrant,
    LifetimeStartsAtTimeLastHeard,
    AliveByTimeLastHeard,
    ChangeAppliedTwice,
    StaleOwnerAnswersFetch,
    BarrierSkipsConfirmation,
    OutputBeforeAnchor,
    /// A barrier waits only for its own volume's changes.
    OutputSkipsEarlyAnswers,
    /// An owner attaches a run whatever it has heard from an earlier one.
    OwnerTakesAnyPosition,
    /// Bytes for another run are passed on without a transaction.
    BytesSkipSessionCheck,
    DrainLeavesNoMark,
    /// An early answer takes a key for alive, and sets no deadline.
    PresumptionBindsNothing,
}

const HAS_SWITCH: bool = cfg!(feature = "planted-bugs");

thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
    static UNRULY_PERCENT: std::cell::Cell<u8> = const { std::cell::Cell::new(0) };
}

/// Switches a bug on for this thread, which is the whole of a simulated fleet.
///
/// # Panics
/// If there is a bug to plant, and no switch.
pub fn plant(bug: Option<Bug>) {
    assert!(bug.is_none() || HAS_SWITCH, "planted bugs need the feature keelbox-machine/planted-bugs");
    PLANTED.set(bug);
}

#[inline]
pub fn is_on(bug: Bug) -> bool {
    HAS_SWITCH && PLANTED.get() == Some(bug)
}

/// Makes the carriers to witnesses that this thread opens from now on lose, repeat and delay so many of their messages.
/// That is no bug, since any carrier may.
pub fn make_carriers_unruly(percent: u8) {
    assert!(percent == 0 || HAS_SWITCH, "unruly carriers need the feature keelbox-machine/planted-bugs");
    UNRULY_PERCENT.set(percent);
}

#[inline]
pub fn unruly_percent() -> u8 {
    if HAS_SWITCH { UNRULY_PERCENT.get() } else { 0 }
}
