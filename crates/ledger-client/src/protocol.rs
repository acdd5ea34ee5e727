//! What clients and replicas say to each other.
//!
//! A client keeps a link to every replica of each group that it attends, and a host to every group. Each replica tells it, in a [`Notice`], whether it
//! leads, and the client sends its [`Batch`]es to the one that leads in the highest term. A leader answers a
//! link's batches of each [`Lane`] in order, and answers none once its [`Tenure`] has ended.
//!
//! Anchors and confirmations go first to every replica as a witness, on another link, and are answered with a [`Testimony`].

use std::{collections::BTreeSet, time::Duration};

use keelbox_chain::{
    Digest, Generation, Head, HostName, Milestone, Owner, Record, Rejection, RunId, Slot, TenantId,
    TenantName,
};
use keelbox_machine::level::{FleetLevel, Level};
use keelbox_seal::{Decree, Revocation};
use serde::{Deserialize, Serialize};

pub use crate::members::Members;
use crate::{
    About, Account, ArchiveBook, ArchiveId, ArchiveNote, ArchiveRegister, Billed, Build, Cargo, DrainTurn,
    ForceId, Forcing, HostBook, Inventory, Landmark, LedgerTime, LentKey, Order, Reading, RegisterNote, Roll,
    ShortHeads, StartId, Starts, directory::Whereabouts,
};

/// The service that carries batches.
pub const BATCH_SERVICE: &str = "ledger";
/// The service that answers an [`Inquiry`].
pub const INQUIRY_SERVICE: &str = "ledger-inquiry";

/// The most operations in one batch.
pub const MAX_BATCH_OPS: usize = 1024;
/// The most heads in one answer. A batch asks for at most one such page.
pub const MAX_PAGE_HEADS: usize = 1024;
/// The most decrees in one write.
pub const MAX_WRITE_DECREES: usize = 256;
/// One link's batches that may be under way in each lane.
pub const MAX_BATCHES: usize = 256;
/// How often a leader hears from an enclave that has nothing to send.
pub const HEARTBEAT: Duration = Duration::from_millis(100);
/// A host's silence is news in the list of hosts once it is this long.
pub const QUIET_HOST: Duration = Duration::from_secs(1);
/// The group that every host attends. It knows the hosts, and where the other groups' replicas are.
pub const FIRST_GROUP: usize = 0;

/// What became of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// This record holds its slot, now or since an earlier send. An anchor does once its generation has reached that slot.
    Published,
    /// The record does not hold its slot. It never will if `head` has reached that slot or left its
    /// generation behind, or if `why` is `Barred`, `Deleted` or `Late`. `head` is that of the record's chain, or for
    /// `NameTaken` that of the tenant that has the name.
    Rejected { head: Option<Head>, why: Rejection },
    /// The ledger is out of disk, and did not take this anchor or creation now. A later send may land, and so may this one:
    /// a witness may hold the anchor, and the leader's sweep then appends it.
    Full,
    /// The record's slot is taken, but the fence before it has expired or is lost, so it may have been this record.
    Unknown { head: Head },
    /// Only an enclave may append.
    Forbidden,
    /// The group has been forced since the tenant's last fence. This one lands only once its holders have been heard.
    Forced(ForceId),
}

/// The role in this client's certificate does not allow the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the ledger does not allow this with these credentials")]
pub struct Forbidden;

/// A host that the present leader has heard from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostInfo {
    /// Its run. Of two, the one that was heard first, for as long as it is heard.
    pub owner: Owner,
    /// Under a second, it only means that the host is alive.
    pub silence: Duration,
    /// It should give its tenants away, as a revoked host should too.
    pub draining: bool,
    pub revoked: bool,
    /// Two runs of it are heard at once.
    pub cloned: bool,
    /// `None` until this run has told this leader.
    pub ties: Option<Ties>,
}

/// What a host says of its own place in the fleet. The ledger only passes it on, for hosts to find their cells by.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ties {
    /// The mirrors that it has settled on for its tenants.
    pub mirrors: Vec<HostName>,
    /// The hosts that it has tenants to give back to.
    pub homes: Vec<HostName>,
    /// About how many tenants it owns.
    pub owned: usize,
    /// Its rack or site, if the operator has named one.
    pub zone: Option<String>,
}

/// What a leader knows of one run of an enclave. It only suggests a takeover: the fence decides it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
    /// For how long the leader has been listening without hearing it.
    pub silence: Duration,
    /// Its link was working, was closed from its end and has not come back, as when a process is killed.
    pub hung_up: bool,
}

/// One state of one leader's list of hosts. Two leaders' have no order, since the ledger may have gone back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostsVersion {
    pub tenure: Tenure,
    pub changes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostChanges {
    pub version: HostsVersion,
    /// All of them, if the version that was known is of another tenure.
    pub changed: Vec<HostInfo>,
    pub draining: BTreeSet<HostName>,
}

/// One group, as its replicas describe themselves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub group: usize,
    pub leader: Option<String>,
    /// Each member's name, and its status if it answered.
    pub replicas: Vec<(String, Option<ReplicaStatus>)>,
    /// Where each of those replicas was last known to run this group.
    pub addresses: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplicaState {
    /// It is reading its disk, or waiting to hear from its peers.
    #[default]
    Starting,
    /// Its log is behind what its peers had when it started.
    CatchingUp,
    Follower,
    Leader,
}

/// One replica's part in one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub state: ReplicaState,
    pub term: u64,
    /// The index of the newest log entry that it has applied.
    pub applied: u64,
    pub chains: u64,
    /// The size of the locked history.
    pub history_bytes: u64,
    /// Files of locked history that it has yet to fetch from its peers. Their trails count as one.
    pub missing_volumes: u64,
    /// Those of them that no peer could give, though all answered.
    pub lost_volumes: u64,
    pub disk_free_bytes: u64,
    /// Whether its disk is down to the reserve.
    pub full: bool,
    /// Its disk has not answered for seconds, so it can neither vote nor witness.
    pub disk_hung: bool,
    /// It hears more hosts than a group is meant for, and asks them for long gaps.
    pub crowded: bool,
    /// The members that their peers reach and most of the group's hosts do not.
    pub cut_off: Vec<String>,
    /// The members whose disks are empty or damaged, if they are a majority. The group then waits for the operator.
    pub lost_disks: Vec<String>,
    /// The members that the rest have excused. No start waits for them.
    pub excused: Vec<String>,
    /// The silent members that it must hear before it has started or caught up.
    pub waits_for: Vec<String>,
    /// `None` while it reads its disk.
    pub start: Option<StartId>,
    /// Every time that the group was forced, oldest first.
    pub forcings: Vec<Forcing>,
    /// The tenants that have had no fence since then.
    pub unchecked: u64,
    /// Its release.
    pub version: String,
    /// It travels beside the rest.
    #[serde(skip)]
    pub hearing: Hearing,
}

/// Which of its peers a running replica hears.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hearing {
    /// It has neither led nor heard a leader for seconds.
    pub is_leaderless: bool,
    /// The peers that have failed its last call, and have said nothing since.
    pub silent: Members,
}

/// What the operator is told of a group with [`ReplicaStatus::lost_disks`].
pub fn lost_disks_advice(group: usize, members: &[String]) -> String {
    format!(
        "group {group} has lost most of its disks ({}), and waits rather than lose acknowledged writes: \
         put them back or run `keelbox ledger force`, and see \"The ledger has lost its disks\" in docs/operators.md",
        members.join(", ")
    )
}

/// One leadership. A later one compares greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term {
    pub number: u64,
    /// The leader's position among the group's members.
    pub member: u8,
}

/// An unbroken stretch of one term, during which its leader had a quorum. A later one compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    pub term: Term,
    /// Counts from a random number, since a ledger that has gone back uses its terms again.
    pub stretch: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToReplica {
    /// The first message of a link.
    Open {
        presence: Option<Owner>,
    },
    Batch(Batch),
    /// Asks for a [`Pong`](ToClient::Pong), which waits for nothing. Probes and batches share their numbers.
    Probe {
        id: u64,
        unreachable: Members,
    },
    /// From level 7 on. What a host has of the roster, and has not yet sent on this link.
    Decrees(Vec<Decree>),
    /// From level 9 on. A host sends this to each leader before any batch, and again when the `edition` changes.
    Landmarks {
        edition: u64,
        landmarks: Vec<Landmark>,
    },
}

/// The two orders in which a leader answers a link's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    /// Only anchors and confirmations, which so never wait for a close.
    Anchors,
    General,
}

/// What a witness says to one message.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Testimony {
    /// As of after the sync.
    pub starts: Starts,
    /// The positions of the operations that it does not vouch for, in order. It has synced the other anchors, and
    /// their generations and those of the other confirmations were open.
    pub refused: Vec<u16>,
    /// Read after the question arrived.
    pub time: Reading,
}

impl Testimony {
    pub fn refuses(&self, position: usize) -> bool {
        self.refused.binary_search(&(position as u16)).is_ok()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Batch {
    pub id: u64,
    pub lane: Lane,
    pub tenure: Tenure,
    /// The members that do not answer this client.
    pub unreachable: Members,
    pub ops: Vec<Op>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToClient {
    Notice(Notice),
    /// One answer for each of the batch's operations, and for how long the leader had the batch.
    Reply {
        id: u64,
        answers: Vec<Answer>,
        /// From after the batch arrived, if it has a record or a confirmation. Others are told only what has passed.
        time: Reading,
        held: Duration,
    },
    /// A leader says how long ago it last knew that it could serve, and what a majority has lately said has passed.
    Pong {
        id: u64,
        serving: Option<(Duration, Reading)>,
    },
    /// From level 7 on. What the replica has of the roster, and has not yet sent on this link. It comes before any later reply.
    Decrees(Vec<Decree>),
    /// From level 8 on. How far a leader has applied the log, which it tells an enclave as that changes.
    Reached(Milestone),
    /// From level 9 on. `Reached`, from a leader that has judged that edition of the host's landmarks.
    Passed {
        edition: u64,
        landmark: Landmark,
    },
    /// From level 10 on. The epochs that the group has ended, which a host gives back if it loses that.
    Ended(Vec<ForceId>),
}

/// Sent when a link opens, and whenever it changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    pub leading: Option<Tenure>,
    /// For each member.
    pub addresses: Vec<Whereabouts>,
    /// A living tenant of the group has a copy on the client's host.
    pub is_holder: bool,
    pub revoked: BTreeSet<HostName>,
    /// The orders for those, but for the ones that releases before 0.5.0 revoked.
    pub revocations: Vec<Revocation>,
    pub fleet: FleetLevel,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Op {
    Write(Write),
    Read(Read),
}

impl Op {
    /// The record, if this appends one.
    pub fn record(&self) -> Option<&Record> {
        let Self::Write(write) = self else { return None };
        write.record()
    }

    /// The record, if this appends a fence.
    pub fn fence(&self) -> Option<&Record> {
        self.record().filter(|record| record.fence().is_some())
    }
}

/// An operation that goes through the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Write {
    Append(Record),
    Bar(TenantId, Generation),
    SetDraining(HostName, bool),
    /// Only the logs of releases before 0.5.0 have this.
    RevokeUnsigned(HostName),
    /// An append that a witness keeps, and the log takes, only until this time. A resend must repeat it.
    AppendBy(Record, LedgerTime),
    /// Stops the witnessing of these tenants, in place of the close before. This, `Reopen` and `Rows` are a leader's own.
    Close(BTreeSet<TenantId>),
    /// `Rows` with no cargo. Only the logs of releases before 0.6.0 have this.
    Collected(Option<CloseId>, Vec<Record>),
    Reopen,
    /// Appends a creation, if this tenant, or none, is still the last to have had its name, and is not barred.
    Create(Record, Option<TenantId>),
    /// Lifts the bar on a deleted tenant, so that a creation may follow it.
    Unbar(TenantId),
    /// Shuts a host out. If a set is given, it does so only while no host outside that set is revoked.
    Revoke(Revocation, Option<BTreeSet<HostName>>),
    /// The witnesses' rows of some tenants, and the close under which they were asked for.
    Rows(Option<CloseId>, Vec<Laden>),
    /// Appends a fence whose maker has heard the tenant's holders since this forcing.
    AppendChecked(Record, ForceId),
    /// The operator's word that every node speaks this level, and that none will go back.
    RaiseLevel(Level),
    /// From level 7 on. A new decree, for the first group to judge.
    Enact(Box<Decree>),
    /// From level 7 on. Decrees that the first group has once enacted.
    Decrees(Vec<Decree>),
    /// From level 8 on. `Enact` for a revocation, unless it fails to spare something that its label has issued.
    EnactSparing(Box<Decree>),
    /// From level 8 on. A holder has shown that this generation's chain may lack records. That bars it and makes it
    /// unchecked, as a forcing does, if it is still the newest.
    Doubt(TenantId, Generation),
    /// From level 8 on. `SetDraining`, unless that would undo an order that has come since this turn.
    SetDrainingIn(HostName, bool, DrainTurn),
    /// From level 8 on. Hosts that a leader has heard, or that an operator who forces the group knows of.
    Enrol(Vec<HostName>),
    /// From level 8 on, and only from that host. The counts of usage that it now holds.
    NoteBilled(HostName, Billed),
    /// From level 8 on.
    NoteArchive(ArchiveId, Box<ArchiveNote>),
    /// From level 9 on, and only from an enclave. This process is about to write the files of a tenant with this id.
    Reserve(TenantId, RunId),
    /// From level 9 on, and only from an enclave. That tenant is never to be created, unless it has been.
    Abandon(TenantId),
    /// From level 9 on, and a leader's own.
    Rewound(Rewind),
    /// From level 9 on, and only from that host.
    Inventory(Box<Inventory>),
    /// From level 9 on, and a leader's own. The members' starts that it knows, and hosts that it has heard.
    Muster(Starts, Vec<HostName>),
    /// From level 9 on.
    NoteInRegister(ArchiveId, Box<RegisterNote>),
    /// From level 10 on. The archive has these tenants as deleted, and all that had their names before.
    StrikeOff(ArchiveId, Vec<(TenantName, TenantId)>),
    /// From level 10 on. This host is about to be lent that key. It does nothing if the host is revoked.
    NoteLoan(HostName, LentKey),
}

/// A forcing that a leader makes by itself, since a host has shown that the group has gone back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rewind {
    pub id: ForceId,
    /// The epochs whose entries are lost. It does nothing if they have all ended.
    pub ends: BTreeSet<ForceId>,
    /// How many chains the group had. Any later one has lost nothing.
    pub chains: u64,
}

/// A generation's newest anchor, with all its cargo.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Laden {
    pub anchor: Record,
    pub cargo: Cargo,
}

impl Laden {
    pub fn bare(anchor: Record) -> Self {
        Self { anchor, cargo: Cargo::default() }
    }

    pub fn word(&self) -> Slot {
        self.cargo.word(self.anchor.slot())
    }

    pub fn size(&self) -> usize {
        self.anchor.bytes().len() + self.cargo.size()
    }
}

/// Counts a group's closes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CloseId(pub u64);

impl Write {
    /// The record, if this appends one.
    pub fn record(&self) -> Option<&Record> {
        match self {
            Self::Append(record)
            | Self::AppendBy(record, _)
            | Self::Create(record, _)
            | Self::AppendChecked(record, _) => Some(record),
            _ => None,
        }
    }

    /// The tenant whose generation this would end.
    pub fn ends(&self) -> Option<TenantId> {
        if let Self::Bar(tenant, _) | Self::Doubt(tenant, _) = self {
            return Some(*tenant);
        }
        self.record().filter(|record| record.fence().is_some() && record.slot() > Slot(0)).map(Record::tenant)
    }

    pub fn is_leaders_own(&self) -> bool {
        matches!(
            self,
            Self::Rewound(_)
                | Self::Muster(..)
                | Self::Close(_)
                | Self::Collected(..)
                | Self::Rows(..)
                | Self::Reopen
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Read {
    Confirm(TenantId, Generation),
    /// The answer that a resend of this anchor would get if it has landed or never can, and otherwise `Flag(false)`.
    Fate(Record),
    Head(TenantName),
    HeadWithCargo(TenantName),
    /// A page of heads in the order of their names: all, or those that `host` keeps a copy of.
    Heads {
        host: Option<HostName>,
        after: Option<TenantName>,
        limit: usize,
    },
    Runs(Vec<RunId>),
    HostSilence(Vec<HostName>),
    Hosts {
        known: Option<HostsVersion>,
        /// The reader's own entry, if it is a host.
        mine: Option<Box<(Owner, Ties)>>,
    },
    /// A page of the heads that have had no fence since the group was forced: all, or those that `host` keeps a copy of.
    Unchecked {
        host: Option<HostName>,
        after: Option<TenantName>,
    },
    /// The generation of this name that `Confirm` would confirm. Since level 7.
    Confirmable(TenantName),
    /// From level 8 on. Whether the log is known to lack this entry.
    Lacks(Milestone),
    /// From level 8 on. Whether the group has this tenant's chain, even if its name has been used again.
    HasChain(TenantId),
    /// From level 8 on.
    HostBook,
    /// From level 8 on.
    ArchiveBook,
    /// From level 8 on. Whether the request with this mark has made any of the group's tenants, living or not.
    HasOrigin(Digest),
    /// From level 9 on. What has become of a reserved id that has no chain.
    Build(TenantId),
    /// From level 9 on. A page of the tenants whose names have been used again, in the order of their creation.
    Forerunners {
        after: Option<TenantId>,
    },
    /// From level 9 on. Who may keep a tenant that the group has lost.
    Roll {
        about: About,
        asker: Option<HostName>,
    },
    /// From level 9 on. Whether a leader has heard this host since most of the group last started together.
    Mustered(HostName),
    /// From level 9 on.
    ArchiveRegister,
    /// From level 10 on. `Head`, for a reader that has the fences with these hashes.
    ShortHead(TenantName, Vec<Digest>),
    /// From level 10 on. The same for a page of `Heads`.
    ShortHeads {
        host: HostName,
        after: Option<TenantName>,
        limit: usize,
        known: Vec<Digest>,
    },
    /// From level 10 on. Only the cargo of `HeadWithCargo`, and none if that head is another tenant's.
    Cargo(TenantName, TenantId),
    /// From level 10 on. A page of the deletions that an archive has yet to note, in the order of their names.
    Unnoted {
        archive: ArchiveId,
        after: Option<TenantName>,
    },
    /// From level 10 on. The archives that have yet to note a deletion under this name.
    ArchivesHolding(TenantName),
    /// From level 10 on. A page of the keys that this host has been lent.
    LentKeys {
        host: HostName,
        after: Option<LentKey>,
    },
}

impl Read {
    pub fn is_page_of_heads(&self) -> bool {
        matches!(self, Self::Heads { .. } | Self::ShortHeads { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Verdict(Verdict),
    /// The record's slot is taken, and only the history on disk knows by which record.
    Behind(Head),
    Flag(bool),
    Head(Option<Head>),
    HeadWithCargo(Option<(Head, Cargo)>),
    Heads(Vec<Head>),
    Silence(Vec<Duration>),
    Runs(Vec<RunState>),
    Hosts(Box<HostChanges>),
    Forbidden,
    /// These two never leave the leader.
    Closed(CloseId),
    /// A fence or a bar came without its close, or without the anchors that were collected under it.
    NotClosed,
    /// With the newest forcing, if there has been any.
    Unchecked(Option<(ForceId, Vec<Head>)>),
    Generation(Option<Generation>),
    HostBook(Box<HostBook>),
    ArchiveBook(Box<ArchiveBook>),
    Build(Option<Build>),
    Accounts(Vec<Account>),
    Roll(Box<Roll>),
    ArchiveRegister(Box<ArchiveRegister>),
    ShortHeads(ShortHeads),
    Cargo(Cargo),
    Unnoted(Vec<(TenantName, TenantId)>),
    Archives(Vec<ArchiveId>),
    LentKeys(Vec<LentKey>),
}

/// The two kinds of locked history, each with its own retention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    Anchors,
    Fences,
}

impl Tier {
    pub const BOTH: [Self; 2] = [Self::Anchors, Self::Fences];

    pub fn of(record: &Record) -> Self {
        if record.fence().is_some() { Self::Fences } else { Self::Anchors }
    }
}

/// A question that any replica can answer, since what it asks about never changes or is about that replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    Status,
    /// Where the members of `group` are. A replica that asks the first group also says where it runs which.
    Addresses {
        group: usize,
        mine: Vec<(usize, String)>,
    },
    /// A chain's retained records of one tier, up to slot `until`, from `cursor` or else the oldest.
    History {
        tenant: TenantId,
        tier: Tier,
        cursor: Option<Cursor>,
        until: Slot,
    },
    /// The anchors of a chain that this replica has vouched for as a witness, up to slot `until`, from `cursor` or else
    /// the oldest. They are only roughly in order, may repeat, and need not have been published.
    Trail {
        tenant: TenantId,
        cursor: Option<Cursor>,
        until: Slot,
    },
    /// The last fence up to a slot that the chain is known to have reached.
    Holder {
        tenant: TenantId,
        slot: Slot,
    },
    /// The log's time and this replica's `latest`, when it applied the last anchor before the fence of `generation`.
    /// If it witnessed that anchor, the `latest` is from then.
    InheritedTime {
        tenant: TenantId,
        generation: Generation,
    },
    /// Only an operator may give one. A start that it does not name, or does not apply to, says `NotYet`.
    Order(Order),
    /// From level 7 on. The roster, unless it has this summary. Only a replica asks.
    Decrees {
        summary: Digest,
    },
    /// From level 8 on. The members that each host has lately said it cannot reach.
    Misses,
    /// From level 8 on. The last entry that this replica has applied. Only an enclave asks.
    Applied,
    /// From level 8 on. Another member's answer to that, which an enclave passes on.
    Committed(usize, Applied),
    /// From level 9 on. `Trail`, of what this replica has copied from its peers' trails. It has vouched for none of it.
    CopiedTrails {
        tenant: TenantId,
        cursor: Option<Cursor>,
        until: Slot,
    },
    /// From level 10 on. The zone that this replica was started in.
    Zone,
}

/// An entry that a start of a replica has applied, and which is therefore committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub by: StartId,
    pub entry: Milestone,
}

/// Where a reading of history goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub volume: u64,
    pub slot: Slot,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Finding {
    /// No replica has sent this since level 7. It keeps its place.
    Status(ReplicaStatus),
    Addresses(Vec<Whereabouts>),
    History {
        records: Vec<Record>,
        next: Option<Cursor>,
    },
    Trail {
        anchors: Vec<Record>,
        next: Option<Cursor>,
        /// The files that this page had to pass over.
        unreadable: u32,
    },
    Holder(Record),
    Time(Reading),
    /// Retention has ended for what was asked.
    Expired,
    /// This replica is starting or behind. Ask again.
    NotYet,
    /// This replica lacks a file that the answer needs. Ask another.
    Missing,
    Forbidden,
    Obeyed,
    Decrees(Vec<Decree>),
    StatusAndHearing(ReplicaStatus, Hearing),
    Misses(Vec<(String, Members)>),
    Applied(Applied),
    Zone(Option<String>),
}

impl Finding {
    pub(crate) fn into_status(self) -> Option<ReplicaStatus> {
        match self {
            Self::StatusAndHearing(status, hearing) => Some(ReplicaStatus { hearing, ..status }),
            _ => None,
        }
    }
}
