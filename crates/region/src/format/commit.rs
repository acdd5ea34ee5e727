//! Commits: a stamp if any, a header, its part of the docket if any, then a run of entries.

use bytes::Bytes;
use keelbox_chain::{Digest, SegmentId, Stamp, Version};
use serde::{Deserialize, Serialize};

pub use super::checkpoint::{Checkpoint, Level, Listed, MAX_LEVELS, Summary};
use super::{entry, frame::Place};

/// A longer commit is cut into pieces of this size, and its own frame holds the last.
pub const PIECE_BYTES: usize = 256 << 10;
/// The first byte of a commit with a stamp, from level 8 on. Any other begins with its number, which is never 0.
/// The stamp's `released` follows the rest of it, behind the same byte.
const STAMPED: u8 = 0;
/// What comes ahead of a commit's part of the [docket](crate::docket), from level 10 on. No entry has a key of this length.
const DOCKET: [u8; 2] = [0; 2];

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub number: u64,
    /// The table's number for the segment that holds this commit.
    pub segment: u32,
    pub previous: Previous,
    /// The other segments that this commit's entries point into.
    pub links: Vec<Link>,
    #[serde(with = "super::checkpoint")]
    pub checkpoint: Option<Checkpoint>,
}

impl Header {
    /// The number of the commit that starts with `bytes`.
    pub fn number(bytes: &[u8]) -> Option<u64> {
        postcard::from_bytes(take_stamp(bytes)?.1).ok()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Previous {
    /// `None` for the same segment.
    segment: Option<SegmentId>,
    offset: u64,
    len: u32,
    digest: Digest,
}

impl Previous {
    pub fn new(previous: &Version, current: SegmentId) -> Self {
        let &Version { segment, offset, len, digest, .. } = previous;
        Self { segment: (segment != current).then_some(segment), offset, len, digest }
    }

    pub fn version(&self, current: &Version) -> Version {
        let &Self { segment, offset, len, digest } = self;
        Version {
            number: current.number - 1,
            segment: segment.unwrap_or(current.segment),
            offset,
            len,
            digest,
        }
    }
}

/// A prefix of a segment, and the number by which pointers name the segment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Link {
    pub number: u32,
    pub id: SegmentId,
    pub len: u64,
}

pub struct Commit {
    pub stamp: Option<Stamp>,
    pub header: Header,
    /// The whole docket if it has a checkpoint, and otherwise the changes.
    pub docket: Bytes,
    pub run: Bytes,
}

impl Commit {
    pub fn encode(stamp: Option<Stamp>, header: &Header, docket: &[u8], run: &[u8]) -> Vec<u8> {
        let room = Vec::with_capacity(docket.len() + run.len() + 96);
        let start = match stamp {
            Some(stamp @ Stamp { released: Some(released), .. }) => {
                postcard::to_extend(&(STAMPED, stamp, STAMPED, released, header), room)
            }
            Some(stamp) => postcard::to_extend(&(STAMPED, stamp, header), room),
            None => postcard::to_extend(header, room),
        };
        let mut bytes = start.expect("a header can be encoded");
        if !docket.is_empty() {
            bytes = postcard::to_extend(&(DOCKET, docket.len()), bytes).expect("a length can be encoded");
            bytes.extend_from_slice(docket);
        }
        bytes.extend_from_slice(run);
        bytes
    }

    pub fn parse(bytes: Bytes) -> Option<Self> {
        let (stamp, rest) = take_stamp(&bytes)?;
        let (header, rest) = postcard::take_from_bytes::<Header>(rest).ok()?;
        let (docket, run) = match rest.strip_prefix(&DOCKET) {
            Some(rest) => postcard::take_from_bytes::<&[u8]>(rest).ok()?,
            None => (&[][..], rest),
        };
        let in_order =
            header.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.tree.folded) < header.number;
        (in_order && entry::is_valid(run)).then(|| Self {
            stamp,
            header,
            docket: bytes.slice_ref(docket),
            run: bytes.slice_ref(run),
        })
    }
}

fn take_stamp(bytes: &[u8]) -> Option<(Option<Stamp>, &[u8])> {
    let (stamp, rest) = take_marked::<Stamp>(bytes)?;
    let (released, rest) = take_marked(rest)?;
    Some((stamp.map(|stamp| Stamp { released, ..stamp }), rest))
}

fn take_marked<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(Option<T>, &'a [u8])> {
    match bytes {
        [STAMPED, rest @ ..] => postcard::take_from_bytes(rest).ok().map(|(part, rest)| (Some(part), rest)),
        _ => Some((None, bytes)),
    }
}

/// The body of a commit's own frame: pointers to the earlier pieces, then the last piece.
pub fn encode_ending(pieces: &[Place], last: &[u8]) -> Vec<u8> {
    let mut body =
        postcard::to_extend(pieces, Vec::with_capacity(last.len() + 1)).expect("places can be encoded");
    body.extend_from_slice(last);
    body
}

pub fn parse_ending(body: &Bytes) -> Option<(Vec<Place>, Bytes)> {
    let (pieces, last) = postcard::take_from_bytes(body).ok()?;
    Some((pieces, body.slice_ref(last)))
}
