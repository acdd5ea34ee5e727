//! What an archiver and an enclave say to each other.

use std::time::Duration;

use keelbox_chain::{Digest, Extent, Head, Point, RunId, TenantId, TenantName, Version};
use keelbox_ledger_client::ArchiveId;
use keelbox_region::Chunk;
use serde::{Deserialize, Serialize};

/// Answers each [`ArchiveRequest`] with a `Result` of an [`ArchiveReply`].
pub const ARCHIVE_SERVICE: &str = "archive";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveRequest {
    /// The tenants that have changed since the reply which gave this cursor, or that no archive is known to have.
    Changes(Option<Cursor>),
    /// This and `Stored` were level 7's, and only keep their places.
    Copy {
        name: TenantName,
        tenant: TenantId,
        have: Vec<Extent>,
    },
    Stored(Vec<(TenantName, Mark, Duration)>),
    /// The tenants that the host takes for its own, and does not serve.
    Unserved,
    /// The next bytes that the tenant's newest version needs, beyond those that the archive has. `clock` is the archiver's.
    CopyAt {
        name: TenantName,
        tenant: TenantId,
        have: Vec<Extent>,
        clock: Duration,
    },
    /// The tenants whose deletion waits for a point in this archive.
    Awaited(ArchiveId),
    /// The archives whose archivers have lately asked that, or have told of their points.
    Archivers,
    /// For operators. Holds the tenant's writes for a moment, and has the archivers make a point. A host that does
    /// not serve it goes by `mark`, which is that of the ledger's head.
    LastPoint {
        name: TenantName,
        tenant: TenantId,
        mark: Mark,
        archives: Vec<ArchiveId>,
    },
    /// This archive has points of these marks and ages.
    StoredIn(ArchiveId, Vec<(TenantName, Mark, Duration)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveReply {
    /// With `is_whole`, these are all the tenants that the host serves.
    Changes {
        cursor: Cursor,
        is_whole: bool,
        tenants: Vec<Listed>,
    },
    Copy(Vec<Chunk>, Reached),
    Done,
    Unserved(Vec<(TenantName, TenantId)>),
    Awaited(Vec<(TenantName, TenantId)>),
    LastPoint(LastPoint),
    Archivers(Vec<ArchiveId>),
}

/// How far a tenant that is to be deleted is from being in the archive, with all its writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LastPoint {
    /// This host does not serve the tenant.
    Unserved {
        is_stored: bool,
    },
    Awaited,
    Stored,
}

/// What an archive has of a tenant, once it has stored a reply's chunks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reached {
    Part(Vec<Extent>),
    Point(Box<Point>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cursor {
    pub run: RunId,
    pub look: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub name: TenantName,
    pub tenant: TenantId,
    pub generation: u64,
    pub mark: Mark,
}

/// Stands for all that a recovery gives back: a tenant needs a new point only if this has changed. Archives store it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark([u8; 16]);

impl Mark {
    /// No tenant has it.
    pub const NONE: Self = Self([0; 16]);

    /// An archive's marks from before level 8 say nothing of a suspension, so they equal none of these.
    pub fn new(head: &Head, version: Version) -> Self {
        let suspension = [u8::from(head.descriptor().grants.is_suspended())];
        let quota = head.descriptor().quota_bytes.to_le_bytes();
        let mut marked = [&head.tenant().0[..], &version.digest.0, &quota, &suspension].concat();
        let limits = &head.descriptor().grants.limits;
        if !limits.is_empty() {
            marked = postcard::to_extend(limits, marked).expect("limits serialise");
        }
        let digest = Digest::of(&marked);
        Self(*digest.0.first_chunk().expect("a digest is longer than a mark"))
    }
}
