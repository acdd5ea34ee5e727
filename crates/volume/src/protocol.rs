//! The messages between `keelbox run` and a tenant's owner.
//!
//! A client logs in on the `records` port and sends `KEELBOX.VOLUMES` with its release's level. The owner answers `+OK` and
//! the fleet's level, which the client keeps to, and then [`READ_ONLY`] if the credential is. A reply of a later level only answers a request of that level. Each side then sends frames:
//! a length in four bytes, big-endian, and one message in postcard. Every reply waits at the tenant's gate, and they come in
//! the order of the requests. The exceptions are [`Reply::Fetched`] and what an [attached](Request::Attach) run hears early.

use std::{fmt, marker::PhantomData, ops::Range, time::Duration};

use bytes::Bytes;
pub use keelbox_enclave::Generation;
use keelbox_machine::level::{Level, RELEASE};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{self, DeserializeOwned, SeqAccess, Visitor},
};

use crate::{holder::SessionId, lane::Piece};

/// Tenants upgrade their runs when they choose, so a host serves those of the levels before and after its own, whatever
/// the fleet's level is.
pub fn admit(run: Level) -> Result<(), String> {
    let own = Level::NEWEST;
    match () {
        () if run < Level::FIRST || run.next() < own => {
            Err(format!("this `keelbox run` is too old for the fleet: use release {RELEASE}"))
        }
        () if run > own.next() => {
            Err(format!("this `keelbox run` is too new for the fleet: use release {RELEASE}"))
        }
        () => Ok(()),
    }
}

pub const READ_ONLY: &str = " read-only";
pub const MAX_FRAME_BYTES: usize = 4 << 20;
pub const MAX_NAME_BYTES: usize = 64;
/// Volumes of one tenant.
pub const MAX_VOLUMES: usize = 1024;
pub const MAX_KEY_BYTES: usize = 512;
pub const MAX_ROW_BYTES: usize = 64 << 10;
/// The most that one edit writes, and that one fetch reads.
pub const MAX_RUN_BYTES: usize = 1 << 20;
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;
pub const MAX_FETCH_ROWS: u16 = 256;
/// A change is one transaction, and these three bound its work: its rows and its edits, how many of the edits
/// truncate, and how much they punch.
pub const MAX_STEPS: usize = 2048;
pub const MAX_TRUNCATIONS: usize = 256;
pub const MAX_PUNCH_BYTES: u64 = 64 << 20;
pub const MAX_FETCHED_HOLES: usize = 128;
/// What a client may have changed that is not anchored yet. It allows 1 GB/s with anchors 90 ms behind.
pub const WINDOW_BYTES: u64 = 96 << 20;
/// Room under the quota is reported exactly only below this.
pub const AMPLE_BYTES: u64 = 4 << 30;
/// A run that is attached gives up a peer that it has not heard for this long. A failover takes less.
pub const PEER_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Starts a session, and makes the volume if need be. It binds the connection to both.
    Open {
        name: String,
        session: SessionId,
        replaces: Option<SessionId>,
    },
    /// Binds the connection to a session that has been opened.
    Resume {
        name: String,
        session: SessionId,
    },
    Change {
        number: u64,
        change: Change,
    },
    /// Asks whether the session still holds the volume, with every change up to `number`.
    Confirm {
        number: u64,
    },
    /// Reads from a state that has every change up to `needs`.
    Fetch {
        id: u64,
        needs: u64,
        fetch: Fetch,
    },
    List,
    /// It fails if a run has opened that volume since this connection's last `List`.
    Delete {
        name: String,
    },
    /// Has the owner free what deleted volumes held, and asks whether it is done.
    Collect,
    /// Binds the connection to the owner's generation, for early answers. It follows the volume's opening, if the run has one.
    /// Each change and confirmation after it also covers all that the run had heard.
    Attach {
        run: SessionId,
        /// The generation from which the run has heard something that it does not know to be covered.
        position: Option<Generation>,
        /// The session from which it has taken its volume.
        replaces: Option<SessionId>,
    },
    /// A piece of a lane to the records, which follows every change up to `needs`.
    Records {
        needs: u64,
        lane: u64,
        piece: Piece,
    },
    /// Bytes for another run of the tenant's. They are dropped if that is not attached.
    Packet {
        /// `None` if they say nothing of the program.
        needs: Option<u64>,
        to: Address,
        packet: Bytes,
    },
    /// From here on the owner may answer with [`Reply::NearQuota`]. It has no reply of its own.
    OfferRewrites,
    /// From here on the owner may say [`Reply::Slowed`], [`Reply::Limited`] and [`Reply::Shared`]. It has no reply of its own. From level 10.
    TakesSigns,
    /// So much of what the run has [claimed](Fetch::Claim) has yet to be anchored. It has no reply. From level 10.
    Holds {
        bytes: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Address {
    Run(SessionId),
    /// The run that holds it.
    Volume(String),
}

/// Applied whole or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Keys with their new values. `None` deletes.
    #[serde(deserialize_with = "steps")]
    pub rows: Vec<(Bytes, Option<Bytes>)>,
    /// Applied in order, each to the file with that number.
    #[serde(deserialize_with = "steps")]
    pub edits: Vec<(u64, Edit)>,
}

/// A file has no length here. It reads as zeros wherever nothing has been written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Frees everything from this offset on.
    Truncate(u64),
    Punch(Range<u64>),
    Write(u64, Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fetch {
    /// The first rows at or after a key: at least one, if there is one.
    Rows {
        from: Bytes,
        limit: u16,
    },
    Bytes {
        file: u64,
        range: Range<u64>,
    },
    Usage,
    /// Where the first byte is stored at or after an offset.
    NextData {
        file: u64,
        from: u64,
    },
    /// The first [`MAX_FETCHED_HOLES`] parts of a range in which nothing is stored. From level 10.
    Holes {
        file: u64,
        range: Range<u64>,
    },
    /// The usage once keys that have expired or been deleted take no quota. From level 10.
    SweptUsage,
    /// Has room set aside for the writes that the run has admitted, and for one more. From level 10.
    Claim {
        bytes: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fetched {
    /// With whether there are no more.
    Rows {
        rows: Vec<(Bytes, Bytes)>,
        is_end: bool,
    },
    Bytes(Bytes),
    Usage(Usage),
    NextData(Option<u64>),
    Holes(Vec<Range<u64>>),
    Claim(Verdict),
}

/// What has become of a [claim](Fetch::Claim).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Granted,
    /// Other volumes have claimed that room, or may have.
    Later,
    NoRoom,
}

/// Of the whole tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub used_bytes: u64,
    pub quota_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The session holds the volume, its changes up to `applied` are anchored, and it may add `room_bytes` more.
    Anchored {
        applied: u64,
        room_bytes: u64,
    },
    /// The volume was not opened, as this is its session.
    HeldBy {
        session: Option<SessionId>,
        /// Whether its run has a connection to this host. It is only for the user to read.
        is_connected: bool,
    },
    Fetched {
        id: u64,
        fetched: Fetched,
    },
    Volumes(Vec<String>),
    /// Whether there was such a volume.
    Deleted(bool),
    /// The last reply on a connection. Connect again, and resume.
    TryAgain(String),
    /// The last reply on a connection. Trying again will not help.
    Failed(Failure),
    /// Whether all that deleted volumes held is free.
    Collected(bool),
    Attached(Generation),
    Records {
        lane: u64,
        piece: Piece,
    },
    Packet {
        from: SessionId,
        packet: Bytes,
    },
    /// That run has been replaced, or has heard what is lost.
    Gone(SessionId),
    /// The attachment is over. If it `is_whole`, every lane that the owner has acted on has had its end.
    Left {
        is_whole: bool,
    },
    /// [`Reply::Anchored`], where more may be rewritten than added.
    NearQuota {
        applied: u64,
        room: Room,
    },
    /// It answers nothing, and shows that the owner is there while a request waits for the tenant's limits. From level 10.
    Slowed,
    /// It answers nothing. The tenant's limit on traffic is now so many bytes a second. From level 10.
    Limited(Option<std::num::NonZeroU64>),
    /// [`Reply::NearQuota`], while other volumes are open. From level 10.
    Shared {
        applied: u64,
        room: Room,
    },
}

/// What a session may write before its next reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub new_bytes: u64,
    /// Over bytes that are stored already, and so have been charged to the quota. It is no less than `new_bytes`.
    pub rewritten_bytes: u64,
    /// Other volumes are using the same room.
    #[serde(skip)]
    pub is_shared: bool,
}

impl Reply {
    pub fn anchored(applied: u64, room: Room) -> Self {
        if room.is_shared {
            Self::Shared { applied, room }
        } else if room.rewritten_bytes > room.new_bytes {
            Self::NearQuota { applied, room }
        } else {
            Self::Anchored { applied, room_bytes: room.new_bytes }
        }
    }

    /// The reverse of [`Reply::anchored`].
    pub fn as_anchored(&self) -> Option<(u64, Room)> {
        match *self {
            Self::Anchored { applied, room_bytes } => {
                Some((applied, Room { new_bytes: room_bytes, rewritten_bytes: room_bytes, is_shared: false }))
            }
            Self::NearQuota { applied, room } => Some((applied, room)),
            Self::Shared { applied, room } => Some((applied, Room { is_shared: true, ..room })),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("another `keelbox run` has taken the volume over")]
    TakenOver,
    #[error("the tenant has been restored from a backup")]
    Restored,
    #[error("the volume has been deleted, or its tenant restored from a backup that lacks it")]
    Deleted,
    #[error("the tenant's quota is used up")]
    Quota,
    #[error("the tenant has reached its limit of {MAX_VOLUMES} volumes")]
    TooManyVolumes,
    #[error("the volume is stored in a format that this version of Keelbox cannot read")]
    UnknownFormat,
    #[error("{0}")]
    BadRequest(String),
    #[error("the tenant's owner failed before it had anchored what the command had been told")]
    AnswersLost,
}

/// A whole frame.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    encode_onto(&mut frame, message);
    frame
}

pub fn encode_onto(frames: &mut Vec<u8>, message: &impl Serialize) {
    let len = postcard::experimental::serialized_size(message).expect("messages are plain data");
    frames.reserve(4 + len);
    frames.extend_from_slice(&(len as u32).to_be_bytes());
    postcard::to_io(message, frames).expect("messages are plain data");
}

/// The message in a frame's body.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    match postcard::take_from_bytes(body) {
        Ok((message, [])) => Ok(message),
        _ => Err(Failure::BadRequest(format!("a message is malformed, or has over {MAX_STEPS} steps"))),
    }
}

pub fn check_name(name: &str) -> Result<(), Failure> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    if is_plain && (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    Err(Failure::BadRequest(format!(
        "a volume's name is 1 to {MAX_NAME_BYTES} letters, digits, '.', '_' or '-'"
    )))
}

impl Request {
    /// Whether a read-only credential may send it. Its `Open` only learns which session to resume. A packet could ask another run to write.
    pub fn only_reads(&self) -> bool {
        matches!(
            self,
            Self::List
                | Self::Open { .. }
                | Self::Resume { .. }
                | Self::Fetch { .. }
                | Self::Confirm { .. }
                | Self::Attach { .. }
                | Self::Records { .. }
                | Self::OfferRewrites
                | Self::TakesSigns
        )
    }

    /// Decodes a frame's body, and checks the request against every limit.
    pub fn parse(body: &[u8]) -> Result<Self, Failure> {
        let request = decode(body)?;
        match &request {
            Self::Open { name, .. }
            | Self::Resume { name, .. }
            | Self::Delete { name }
            | Self::Packet { to: Address::Volume(name), .. } => check_name(name)?,
            Self::Change { change, .. } => change.check()?,
            Self::Fetch { fetch: Fetch::Rows { from, limit }, .. } => {
                at_most(from.len(), MAX_KEY_BYTES + 1, "a key's length")?;
                at_most(limit.wrapping_sub(1), MAX_FETCH_ROWS - 1, "a fetch's rows after the first")?;
            }
            Self::Fetch { fetch: Fetch::Bytes { range, .. }, .. } => {
                at_most(span(range)?, MAX_RUN_BYTES as u64, "a fetch's length")?;
            }
            Self::Fetch { fetch: Fetch::Holes { range, .. }, .. } => {
                at_most(span(range)?, MAX_PUNCH_BYTES, "the range that is searched for holes")?;
            }
            Self::Fetch { fetch: Fetch::Usage | Fetch::SweptUsage | Fetch::NextData { .. }, .. }
            | Self::Fetch { fetch: Fetch::Claim { .. }, .. }
            | Self::Confirm { .. }
            | Self::Attach { .. }
            | Self::Records { .. }
            | Self::Packet { .. }
            | Self::OfferRewrites
            | Self::TakesSigns
            | Self::Holds { .. }
            | Self::List
            | Self::Collect => {}
        }
        Ok(request)
    }
}

impl Change {
    fn check(&self) -> Result<(), Failure> {
        for (key, value) in &self.rows {
            at_most(key.len(), MAX_KEY_BYTES, "a key's length")?;
            at_most(value.as_ref().map_or(0, Bytes::len), MAX_ROW_BYTES, "a row's length")?;
        }
        let (mut truncations, mut punched_bytes) = (0, 0_u64);
        for (_, edit) in &self.edits {
            match edit {
                Edit::Truncate(len) => {
                    at_most(*len, MAX_FILE_BYTES, "an offset")?;
                    truncations += 1;
                }
                Edit::Punch(range) => punched_bytes = punched_bytes.saturating_add(span(range)?),
                Edit::Write(offset, bytes) => {
                    let len = span(&(*offset..offset.saturating_add(bytes.len() as u64)))?;
                    at_most(len, MAX_RUN_BYTES as u64, "a write's length")?;
                }
            }
        }
        at_most(truncations, MAX_TRUNCATIONS, "a change's truncations")?;
        at_most(punched_bytes, MAX_PUNCH_BYTES, "the bytes that a change punches")
    }
}

fn span(range: &Range<u64>) -> Result<u64, Failure> {
    at_most(range.end, MAX_FILE_BYTES, "an offset")?;
    if range.is_empty() {
        Err(Failure::BadRequest("a range is empty".into()))
    } else {
        Ok(range.end - range.start)
    }
}

fn at_most<N: PartialOrd + fmt::Display>(found: N, limit: N, what: &str) -> Result<(), Failure> {
    if found <= limit { Ok(()) } else { Err(Failure::BadRequest(format!("{what} is limited to {limit}"))) }
}

/// Stops at the limit, as a step of two bytes in a frame takes sixty in memory.
fn steps<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
    struct Steps<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Steps<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            write!(formatter, "at most {MAX_STEPS} steps")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
            let mut steps = Vec::new();
            while let Some(step) = sequence.next_element()? {
                if steps.len() == MAX_STEPS {
                    return Err(de::Error::invalid_length(MAX_STEPS + 1, &self));
                }
                steps.push(step);
            }
            Ok(steps)
        }
    }

    deserializer.deserialize_seq(Steps(PhantomData))
}
