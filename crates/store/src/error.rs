//! Errors, named by what the caller does next. None holds a key or a value.

use std::{fmt, io};

use keelbox_chain::SegmentId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The disk does not hold the right bytes: heal, or refuse the tenant.
    #[error("{0}")]
    Mismatch(Mismatch),
    /// The write had no effect.
    #[error("the host's disk is full")]
    DiskFull,
    /// The offered bytes are not the ones for their place. Nothing was written: ask another copy.
    #[error("the bytes offered for a segment are not authentic")]
    Forged,
    /// The disk failed. After a failed write or sync nobody knows what the file holds.
    #[error("disk error: {0}")]
    Io(String),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Io(error.to_string())
    }
}

impl From<Mismatch> for Error {
    fn from(mismatch: Mismatch) -> Self {
        Self::Mismatch(mismatch)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MismatchKind {
    /// The disk holds an earlier state.
    Rewound,
    /// Bytes are there, but wrong.
    Damaged,
    /// A segment, or the whole folder, is gone.
    Missing,
}

/// Bytes `offset..end` of a segment. `offset` is the start of a frame; `end` may fall inside one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub segment: SegmentId,
    pub offset: u64,
    pub end: u64,
}

/// How a folder differs from what was expected of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mismatch {
    pub kind: MismatchKind,
    /// The number of the version that was being opened, if one was.
    pub expected: Option<u64>,
    /// The number of the newest commit in the folder, if the expected one is absent and there is another.
    pub found: Option<u64>,
    /// What to fetch from another copy. Never empty. Opening again may then ask for more.
    pub wants: Vec<Want>,
}

impl Mismatch {
    pub fn new(kind: MismatchKind, segment: SegmentId, offset: u64, end: u64) -> Self {
        Self { kind, expected: None, found: None, wants: vec![Want { segment, offset, end }] }
    }

    pub fn wanted_bytes(&self) -> u64 {
        self.wants.iter().map(|want| want.end.saturating_sub(want.offset)).fold(0, u64::saturating_add)
    }
}

impl fmt::Display for MismatchKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Rewound => "rewound",
            Self::Damaged => "damaged",
            Self::Missing => "missing",
        })
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: ", self.kind)?;
        match (self.expected, self.found) {
            (Some(expected), Some(found)) => {
                write!(f, "expected version {expected}, found version {found}; ")?
            }
            (Some(expected), None) => write!(f, "expected version {expected}; ")?,
            (None, _) => {}
        }
        let Some(Want { segment, offset, end }) = self.wants.first() else { return Ok(()) };
        let found = if self.kind == MismatchKind::Damaged { "other bytes" } else { "nothing" };
        write!(f, "found {found} at bytes {offset}..{end} of segment {segment}")?;
        match self.wants.len() - 1 {
            0 => Ok(()),
            more => write!(f, " and {more} more"),
        }
    }
}
