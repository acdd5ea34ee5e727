//! The bytes that a version shows to be older than itself, so that a search for later commits need not read them.
//!
//! A commit names only bytes that were written before it, and a segment has one writer. So a file that is no longer than
//! the version says has no commit beyond that version, and none that a fence has cut off. This rests on the anchor's
//! digest alone, and on nothing that the host has noted.

use std::collections::BTreeMap;

use keelbox_chain::{SegmentId, Version};

use super::{
    beyond::end_of,
    log::{LogReader, WINDOW_BYTES},
};
use crate::Folder;

/// About what it costs to look into one segment, as the bytes that a disk moves in the time of two reads.
const SEGMENT_COST_BYTES: u64 = 64 << 10;

/// The length that a version knows of each segment. Of one that is missing here it says nothing.
pub(super) struct Past(BTreeMap<SegmentId, u64>);

impl Past {
    pub fn covers(&self, segment: SegmentId, len: u64) -> bool {
        self.0.get(&segment).is_some_and(|&known| len <= known)
    }
}

impl Folder {
    /// Blocking. Reads back from `version` to its newest checkpoint, which lists every segment. It gives up at a commit
    /// that cannot be read, or once it would be cheaper to look into each of `segments`.
    pub(super) fn past(&self, version: &Version, segments: impl Iterator<Item = SegmentId>) -> Past {
        let mut known = BTreeMap::from([(version.segment, end_of(version))]);
        let budget_bytes = SEGMENT_COST_BYTES * segments.filter(|it| *it != version.segment).count() as u64;
        let (mut reader, mut at) = (LogReader::new(self), *version);
        while at.number > 0
            && reader.read_bytes + if at == *version { 0 } else { WINDOW_BYTES } < budget_bytes
            && let Ok(header) = reader.commit(&at).map(|commit| commit.header)
        {
            let listed = header.checkpoint.iter().flat_map(|it| &it.segments).map(|it| &it.link);
            let named = header.links.iter().chain(listed).map(|link| (link.id, link.len));
            for (segment, len) in named.chain([(at.segment, end_of(&at))]) {
                known.entry(segment).and_modify(|known| *known = len.max(*known)).or_insert(len);
            }
            if header.checkpoint.is_some() {
                break;
            }
            at = header.previous.version(&at);
        }
        Past(known)
    }
}
