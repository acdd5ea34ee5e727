//! The messages between an owner and its mirrors.
//!
//! One live link between two hosts carries the commits of all the tenants that they share, both ways. Large bytes
//! go by calls on a second link, so that they never queue ahead of a commit.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use keelbox_chain::{Generation, Head, RunId, SegmentId, TenantId};
use keelbox_store::{Chunk, Extent, Room};
use serde::{Deserialize, Serialize};

pub(crate) const LIVE: &str = "pair";
pub(crate) const BULK: &str = "mirror-bulk";

/// The most that one call reads, unless a single frame is larger.
pub(crate) const PIECE_BYTES: u64 = 1 << 20;

/// Names one attachment of one generation to one mirror process. It is random, and ends with the live link.
/// What a mirror says under a ticket counts only while that ticket lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ticket(pub [u8; 12]);

/// Where a chunk lies.
pub type Span = (SegmentId, Range<u64>);

pub(crate) fn span(chunk: &Chunk) -> Span {
    (chunk.segment, chunk.offset..chunk.end())
}

/// Names a live link to both its ends. The dialler draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkId(pub [u8; 8]);

/// From either end of the live link.
#[derive(Serialize, Deserialize)]
pub(crate) enum Frame {
    /// The first from each end. The dialler names this link. The other names the one that it already uses to that process,
    /// or else this one.
    Hello {
        run: RunId,
        link: LinkId,
    },
    Order(Order),
    Notice(Notice),
    /// A sign of life, which both ends give several times a second.
    Beat {
        /// A link that neither end uses is closed.
        is_in_use: bool,
        disk: Room,
        /// How the sender is doing, in placement's words.
        news: Option<Bytes>,
    },
    /// Published heads that the sender has seen.
    Show(Vec<Head>),
    /// Answers the oldest unanswered `Show`, with the heads seen here that those lack.
    Shown(Vec<Head>),
}

/// From the owner, on the live link.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// Claims the tenant and asks what the mirror has. Segments of older generations may go, except `keep`.
    Attach {
        ticket: Ticket,
        head: Head,
        keep: Vec<Extent>,
    },
    Put(Ticket, Chunk),
    /// A published version has left these segments behind.
    Remove(Ticket, Vec<SegmentId>),
    /// The generation has ended, and claims the tenant no longer.
    Detach(Ticket),
    /// A write is being held back until the copy has been compared.
    Hurry(Ticket),
    /// The puts that follow may wait for so long, to share their sync with other hosts' batches.
    Linger(Duration),
}

/// From the mirror, on the live link.
#[derive(Serialize, Deserialize)]
pub(crate) enum Notice {
    /// The synced, gap-free prefixes that the mirror has.
    Attached(Ticket, Vec<Extent>),
    Synced(Ticket, Vec<Span>),
    /// The mirror takes back all that it said under this ticket.
    Detached(Ticket, String),
    /// As `Detached`, because the mirror has seen this newer head.
    Superseded(Ticket, Head),
}

/// A call on the bulk link.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Puts and syncs chunks. No write waits for a refill, so the mirror paces those of all its owners together.
    Put { ticket: Ticket, chunks: Vec<Chunk>, is_refill: bool },
    /// Reads from any copy that the host has.
    Read { head: Head, segment: SegmentId, offset: u64, max_bytes: u64 },
    /// Puts and syncs a chunk of a generation that has no fence yet. `head` only gives the tenant and its key.
    Seed { head: Head, chunk: Chunk },
    /// Removes what was seeded for a fence after `head`'s that can never land.
    Unseed { head: Head, segments: Vec<SegmentId> },
    /// Asks an owner whether it serves this generation, with every mirror whole.
    IsWhole(TenantId, Generation),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Synced,
    /// A `Put` is synced, and leaves this much room.
    Stored(Room),
    Whole,
    Chunk(Chunk),
    /// The host does not have authentic bytes for that place.
    Absent,
    /// The host could not do it just now.
    Failed,
}
