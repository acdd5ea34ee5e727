//! What the administrator and an enclave say to each other.

use std::time::Duration;

use keelbox_chain::{
    Digest, Era, Generation, Head, HostName, Label, Lineage, Owner, Point, Slot, TenantId, TenantName,
    Version, Withdrawals,
};
use keelbox_ledger_client::ForceId;
use keelbox_mirror::{Leftover, Lost};
use keelbox_region::{Beyond, Chunk, Mismatch};
use keelbox_seal::{KeyBox, MoveOrder, Secret};
use serde::{Deserialize, Serialize};

use super::{Creation, Recall, RequestId, Vacancy};
use crate::{Counts, Report, State, Voucher, rewind::Sighting};

/// Answers each [`Order`] with a `Result` of an [`Outcome`].
pub const ORDERS_SERVICE: &str = "admin";
/// Takes a tenant's name, and sends a `Result` of each [`Piece`].
pub const BACKUP_SERVICE: &str = "admin-backup";
/// Takes a [`RestoreOrder`] and then the backup's chunks, and answers each of the two with a `Result`.
pub const RESTORE_SERVICE: &str = "admin-restore";
/// The same for a [`RestoreOrder::Recover`].
pub const RECOVER_SERVICE: &str = "admin-recover";

const RESTORE_PREFIX: &[u8] = b"restore 2";
/// How much of a token says which backup it is for. The rest is the proof of consent.
const BACKUP_MARK_BYTES: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    Report,
    /// Nobody has sent this since level 7. It keeps its place.
    Usage,
    Create(Creation),
    /// The secrets that these heads' fences seal.
    Secrets(Vec<Head>),
    /// Fences with `change`, if `generation` is still the newest. With `from_outside` any enclave does it,
    /// after barring an owner that would not.
    Amend {
        name: TenantName,
        generation: Generation,
        change: Change,
        from_outside: bool,
    },
    /// Reads the tenant's head now, and boots, keeps or removes this host's copy as it says.
    Notice(TenantName),
    /// Whether this host's copy holds the head's version.
    Inspect(Head),
    /// One short step of reading a copy through. The first opens the version, and each gives what is left for the next.
    Verify(Head, Option<Unread>),
    /// To an owner: the bytes that its unfinished copies lack, of the tenants that this host holds.
    Uncopied(HostName),
    /// Takes the tenant over from its owner, if this generation is still the newest. The reply comes once it is served here.
    MoveHere(TenantName, Generation),
    /// To an owner: make no commit but for a client's write, since a restore awaits the tenant's consent.
    KeepStill(TenantName),
    /// How many bytes this host's copy takes.
    Weigh(TenantName),
    /// Checks the heads that were seen of these names, or of all, against the ledger, and gives the lost ones.
    Recheck(Option<Vec<TenantName>>),
    /// All that was seen of these tenants, whatever the ledger has.
    Seen(Vec<(TenantName, TenantId)>),
    /// The commits that this host has beyond a head.
    Beyond(Head),
    /// The living tenants of these names that this host has seen, whatever the ledger has.
    Sightings(Vec<TenantName>),
    /// Only release 0.9.0 asks this, and is told of none.
    ReportedBy(HostName),
    Reinstate(Box<Reinstatement>),
    /// What `Discard` would give up.
    Leftover(TenantId),
    /// Gives up what the ledger lacks of this tenant.
    Discard(TenantId),
    /// The secret of one credential that this head's fence seals.
    CredentialSecret(Head, Label),
    ReinstateWithout(Box<Reinstatement>, Withdrawals),
    /// Level 7. A creation whose fences carry the request's mark.
    CreateOnce(Creation, RequestId),
    /// Level 7. The part of the report that a creator needs, which does not grow with the tenants.
    Vacancy,
    /// Level 7.
    Recall(Recall),
    /// Level 8. Syncs this head's fence, or a later one, among the heads that this host has seen.
    Remember(Head),
    /// Level 8. Every host that this one has heard of.
    KnownHosts,
    /// The report with exact sizes, the traffic that this host has served, and the counts that it keeps for others.
    Vouchers,
    /// Level 8. The host then tells the ledger which counts it holds.
    KeepVouchers(Vec<Voucher>),
    /// Level 8. How many copies its bundle names, and how new that is.
    Copies,
    /// Level 9. The largest copy that this host would take now, if no copy were booked.
    Room,
    /// Level 10. A creation whose first fence has these limits.
    CreateLimited(Creation, Option<RequestId>, keelbox_chain::TenantLimits),
    /// Level 10, in place of `MoveHere`. The host shows the order to the owner.
    MoveHereBy(TenantName, Generation, MoveOrder),
    /// Level 10. To a host that has the tenant's key: a box for that other host.
    Lend(Head, HostName),
    /// Level 10. Keeps a lent key for the orders that follow. With none, it fails unless the host has the key already.
    Borrow(Head, Option<KeyBox>),
    /// Level 10. `ReinstateWithout`, under a new key.
    ReinstateRekeyed(Box<Reinstatement>, Withdrawals),
    /// Level 10, in place of `Beyond`. It also leaves out these commits, which other holders know to be void.
    BeyondWithout(Head, Vec<keelbox_chain::Digest>),
}

/// An operator's choice. It holds all that the fence needs, so any enclave can carry it out, whatever that remembers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reinstatement {
    pub kept: Lineage,
    /// More hosts for the fence to name, until the kept head's own holders are whole.
    pub former: Vec<HostName>,
    /// The ledger's head of that tenant when the choice was made. The fence follows it or nothing.
    pub expected: Option<Head>,
    /// The fence's era and generation, each above all that were reported.
    pub rank: (Era, u64),
    /// Another head may have writes that the kept one lacks, and clients may have their dates.
    pub gives_up_writes: bool,
    /// A version that the holders have, to go on from in place of the kept head's own.
    pub version: Option<Version>,
    /// The forcing since which `expected` had had no fence, before the hosts were asked.
    pub force: Option<ForceId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    NewSecret,
    Quota {
        bytes: u64,
    },
    Delete,
    Suspend,
    Resume,
    /// It changes nothing if the label is taken, or there is no room.
    AddCredential {
        label: Label,
        is_read_only: bool,
        /// The caller makes it up, and so can tell its own credential from another caller's with the same label.
        secret: Secret,
    },
    RevokeCredential(Label),
    /// From level 8 on. A deletion that is declined unless the tenant is still as an archive has it.
    DeleteAt(super::Mark),
    /// From level 10 on.
    Limits(keelbox_chain::LimitsChange),
    /// From level 10 on.
    Rekey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Report(HostReport),
    Usage(HostReport, Counts),
    Secrets(Vec<Secret>),
    Copy(CopyState),
    Verified {
        read_bytes: u64,
        unread: Option<Unread>,
    },
    Weight {
        bytes: u64,
    },
    Lost(Vec<Lost>),
    Leftover(Option<Leftover>),
    Seen(Vec<Lineage>),
    Beyond(Beyond),
    Sightings(Vec<Sighting>),
    /// The caller's role lacks the power. Only roles of level 7 get this.
    Forbidden(String),
    Vacancy(Vacancy),
    /// Each with its address.
    Hosts(Vec<(HostName, String)>),
    /// Level 8. The host's own comes first.
    Vouchers(HostReport, Vec<Voucher>),
    Copies(keelbox_seal::Edition, usize),
    /// Level 10. In place of `Lost`, from a host that may have seen more heads than it can read.
    LostAtLeast(Vec<Lost>),
    /// Level 10.
    Lent(KeyBox),
    /// Level 10. With the voids that this host has recorded.
    BeyondAndVoids(Beyond, Vec<keelbox_chain::Digest>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostReport {
    pub me: Owner,
    pub version: String,
    /// What its bundle says. The host may have kept an old one.
    pub copies: usize,
    /// False until the ledger has said which tenants this host owns.
    pub knows_its_tenants: bool,
    /// False if it or one of its mirrors holds as many tenants as it may, or too few of them have good disks.
    pub has_capacity: bool,
    pub conditions: Vec<crate::Condition>,
    /// Why a balancer should send it no clients, such as that it is stopping.
    pub unwell: Option<String>,
    pub tenants: Vec<TenantReport>,
    pub leftovers: Vec<Leftover>,
    /// No write that the archive lacks is older. `None` until an archiver has called.
    pub archive_lag: Option<Duration>,
}

/// A [`Report`], cut down so that a whole fleet's are quick to gather.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenantReport {
    pub name: TenantName,
    pub state: State,
    pub reason: Option<String>,
    pub mismatch: Option<Mismatch>,
    pub served: Option<ServedReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServedReport {
    pub tenant: TenantId,
    pub generation: u64,
    pub slot: Slot,
    pub mirrors: usize,
    pub whole_mirrors: Vec<HostName>,
    pub used_bytes: u64,
    pub disk_bytes: u64,
}

impl From<Report> for TenantReport {
    fn from(Report { name, state, reason, mismatch, served, .. }: Report) -> Self {
        let served = served.map(|served| ServedReport {
            tenant: served.head.tenant(),
            generation: served.head.generation().number,
            slot: served.head.slot(),
            mirrors: served.head.descriptor().mirrors.len(),
            whole_mirrors: served.whole_mirrors,
            used_bytes: served.stats.used_bytes,
            disk_bytes: served.stats.disk_bytes,
        });
        Self { name, state, reason, mismatch, served }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyState {
    Whole,
    Differs(Mismatch),
    Unreadable(String),
}

/// What is left of a copy that is being read through.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unread {
    /// In the order of their segments.
    pub needs: Vec<keelbox_region::Extent>,
    pub cursor: keelbox_region::ScrubCursor,
    /// The process that opened it.
    pub run: keelbox_chain::RunId,
}

/// A backup is one `Start`, the segments' bytes as they lie on disk, and one `End`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piece {
    /// The head names the version, and its fence holds the tenant's sealed key.
    Start {
        head: Head,
        bytes: u64,
    },
    Chunk(Chunk),
    /// The tenant's key's signature on the [`Tally`] of all that came before.
    End {
        signature: Vec<u8>,
    },
}

/// The running digest of a backup.
pub struct Tally(blake3::Hasher);

impl Tally {
    pub fn new(head: &Head, bytes: u64) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&head.fence.hash().0).update(&head.last.hash().0).update(&bytes.to_le_bytes());
        Self(hasher)
    }

    pub fn add(&mut self, chunk: &Chunk) {
        for number in [chunk.segment.generation, chunk.offset, chunk.end()] {
            self.0.update(&number.to_le_bytes());
        }
        self.0.update(&chunk.segment.random).update(&chunk.bytes);
    }

    pub fn digest(&self) -> Digest {
        Digest(self.0.finalize().into())
    }
}

/// What a tenant authorises: giving up this very head for this very version. The restore itself moves the
/// head, so an authorisation works once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreRequest {
    pub name: TenantName,
    pub tenant: TenantId,
    pub head: Digest,
    pub head_slot: Slot,
    pub head_version: u64,
    pub target_slot: Slot,
    pub target: Version,
    /// The backup holds the head's very version. Numbers cannot show that, since two branches use the same ones.
    pub loses_nothing: bool,
}

impl RestoreRequest {
    pub fn new(head: &Head, backup: &Head) -> Self {
        Self {
            name: head.descriptor().name.clone(),
            tenant: head.tenant(),
            head: head.last.hash(),
            head_slot: head.slot(),
            head_version: head.version().number,
            target_slot: backup.slot(),
            target: backup.version(),
            loses_nothing: head.version() == backup.version(),
        }
    }

    /// The tenant's consent. It begins with a mark of the backup, so it cannot pass for another's even once it is used.
    pub fn token(&self, secret: &Secret) -> Digest {
        let mut token = secret.authorise(&self.message());
        token[..BACKUP_MARK_BYTES].copy_from_slice(&backup_mark(self.target_slot, self.target));
        Digest(token)
    }

    pub fn is_authorised(&self, secret: &Secret, token: Digest) -> bool {
        // Hashes are compared in constant time.
        blake3::Hash::from(self.token(secret).0) == token.0
    }

    /// Whether `token` was made for `backup`. It takes no secret, and proves no consent.
    pub fn is_marked_for(token: Digest, backup: &Head) -> bool {
        token.0.starts_with(&backup_mark(backup.slot(), backup.version()))
    }

    /// The bytes that the tenant's secret authorises.
    pub fn message(&self) -> Vec<u8> {
        postcard::to_extend(self, RESTORE_PREFIX.to_vec()).expect("a request can be encoded")
    }

    pub fn from_message(message: &[u8]) -> Option<Self> {
        postcard::from_bytes(message.strip_prefix(RESTORE_PREFIX)?).ok()
    }
}

fn backup_mark(slot: Slot, version: Version) -> [u8; BACKUP_MARK_BYTES] {
    let digest = Digest::of(&[&slot.0.to_le_bytes()[..], &version.digest.0].concat());
    *digest.0.first_chunk().expect("a digest is longer than a mark")
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RestoreOrder {
    Begin {
        backup: Head,
        authorisation: Digest,
    },
    Recover(Box<(Source, Creation)>),
    Chunk(Chunk),
    Commit,
    /// Level 7. A recovery whose fences carry the request's mark.
    RecoverOnce(Box<(Source, Creation)>, RequestId),
}

/// What vouches for the version that a recovery copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    Backup(Head),
    Point(Point),
}

impl Source {
    /// A host turns away any more recoveries.
    pub const AT_ONCE_PER_HOST: usize = 16;

    pub fn head(&self) -> &Head {
        match self {
            Self::Backup(head) | Self::Point(Point { head, .. }) => head,
        }
    }

    pub fn version(&self) -> Version {
        match self {
            Self::Backup(head) => head.version(),
            Self::Point(point) => point.version,
        }
    }
}
