//! Which segments the newest version needs, and when the others may go.
//!
//! A segment is listed while the tree points into it or an unfolded commit uses it. Only a checkpoint's commit
//! drops one. Its file goes once that commit is published and nobody holds the segment, and until then a
//! commit that links one of its values lists it again.

use std::{collections::BTreeMap, sync::Arc};

use keelbox_chain::SegmentId;

use crate::{
    Extent, Folder,
    format::commit::{Link, Listed},
    segment::{Appender, Segment},
    store,
    tree::Segments,
};

pub struct Row {
    pub segment: Arc<Segment>,
    /// The prefix that is needed.
    pub len: u64,
    /// Bytes of frames that the tree points at, counted once for each pointer.
    pub live_bytes: u64,
    /// What a survey has found dead, which shared values may hide from that count.
    pub surveyed_dead_bytes: u64,
    /// The newest commit that lies in the segment or points into it.
    pub last_use: u64,
    /// It is known to hold nodes, and so no values.
    pub holds_nodes: bool,
    /// The cleaner is emptying it.
    pub doomed: bool,
}

impl Row {
    pub fn link(&self) -> Link {
        Link { number: self.segment.number, id: self.segment.id, len: self.len }
    }

    pub fn dead_bytes(&self) -> u64 {
        self.segment.disk_bytes().saturating_sub(self.kept_bytes())
    }

    /// About what emptying it would write.
    pub fn kept_bytes(&self) -> u64 {
        match self.surveyed_dead_bytes {
            0 => self.live_bytes,
            dead_bytes => self.live_bytes.min(self.segment.written().saturating_sub(dead_bytes)),
        }
    }
}

struct Unlisted {
    segment: Arc<Segment>,
    /// The commit that dropped it, or 0 if none has listed it yet.
    dropped_by: u64,
}

#[derive(Default)]
pub struct Table {
    pub segments: Segments,
    pub rows: BTreeMap<u32, Row>,
    unlisted: BTreeMap<u32, Unlisted>,
    next_number: u32,
    /// New segments are of a restore.
    pub is_restoring: bool,
}

/// The size at which a segment is closed. Space comes back a segment at a time, so the reserve of even a small
/// disk must hold many.
pub fn segment_bytes(store: &store::Shared, wanted_bytes: u64) -> u64 {
    let bytes = wanted_bytes.min(store.headroom.total_bytes() / 256);
    bytes.clamp(store.config.min_segment_bytes, store.config.max_segment_bytes)
}

impl Table {
    /// A new, unlisted segment. Its file is made by the first write.
    pub fn create(&mut self, folder: &Folder, generation: u64, wanted_bytes: u64) -> Appender {
        let limit_bytes = segment_bytes(folder.store(), wanted_bytes);
        let id = folder.new_segment(generation, self.is_restoring);
        folder.account_for(id, u64::MAX);
        let segment = Segment::new(folder, self.next_number, Extent { segment: id, len: 0 }, 0);
        self.next_number = self.next_number.checked_add(1).expect("segment numbers last");
        self.unlisted.insert(segment.number, Unlisted { segment: segment.clone(), dropped_by: 0 });
        Appender::new(segment, limit_bytes)
    }

    /// Lists at least `len` bytes of a segment, for the sake of commit `user`, or 0 for the tree's.
    pub fn list(&mut self, segment: &Arc<Segment>, len: u64, user: u64) -> &mut Row {
        let row = self.rows.entry(segment.number).or_insert_with(|| {
            self.unlisted.remove(&segment.number);
            self.segments.insert(segment);
            self.next_number = self.next_number.max(segment.number.saturating_add(1));
            Row {
                segment: segment.clone(),
                len: 0,
                live_bytes: 0,
                surveyed_dead_bytes: 0,
                last_use: 0,
                holds_nodes: false,
                doomed: false,
            }
        });
        (row.len, row.last_use) = (row.len.max(len), row.last_use.max(user));
        row
    }

    /// Drops, as of commit `number`, what a tree that includes commit `folded` has left unused.
    pub fn drop_unused(&mut self, folded: u64, number: u64) -> Vec<SegmentId> {
        let unused = self.rows.extract_if(.., |_, row| row.live_bytes == 0 && row.last_use <= folded);
        let drop = |(_, Row { segment, .. })| {
            let id = segment.id;
            segment.close();
            self.segments.remove(segment.number);
            self.unlisted.insert(segment.number, Unlisted { segment, dropped_by: number });
            id
        };
        unused.map(drop).collect()
    }

    /// Gives up the segments that may be removed now that commit `published` is anchored.
    pub fn release(&mut self, published: u64) -> BTreeMap<u32, SegmentId> {
        let may_go =
            |_: &u32, it: &mut Unlisted| it.dropped_by <= published && Arc::strong_count(&it.segment) == 1;
        self.unlisted.extract_if(.., may_go).map(|(number, unlisted)| (number, unlisted.segment.id)).collect()
    }

    /// Whether nothing but its appender keeps a segment, as after an upload that was given up.
    pub fn is_abandoned(&self, appender: &Appender) -> bool {
        self.unlisted.contains_key(&appender.segment.number) && Arc::strong_count(&appender.segment) == 2
    }

    pub fn owns(&self, segment: &Arc<Segment>) -> bool {
        let listed = self.rows.get(&segment.number).map(|row| &row.segment);
        let ours = listed.or_else(|| self.unlisted.get(&segment.number).map(|unlisted| &unlisted.segment));
        ours.is_some_and(|ours| Arc::ptr_eq(ours, segment))
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.rows.values().map(|row| &row.segment).chain(self.unlisted.values().map(|it| &it.segment))
    }

    pub fn disk_bytes(&self) -> u64 {
        self.all().map(|segment| segment.disk_bytes()).sum()
    }

    /// Bytes in segments that a commit has dropped, and that stay only for their readers.
    pub fn lingering_bytes(&self) -> u64 {
        let held =
            self.unlisted.values().filter(|it| Arc::strong_count(&it.segment) > 1 && it.dropped_by != 0);
        held.map(|it| it.segment.written()).sum()
    }

    pub fn is_dropped(&self, segment: &Segment) -> bool {
        self.unlisted.get(&segment.number).is_some_and(|it| it.dropped_by != 0 && it.segment.id == segment.id)
    }

    pub fn listed_bytes(&self) -> u64 {
        self.rows.values().map(|row| row.segment.disk_bytes()).sum()
    }

    pub fn live_bytes(&self) -> u64 {
        self.rows.values().map(|row| row.live_bytes).sum()
    }

    pub fn listing(&self) -> Vec<Listed> {
        self.rows
            .values()
            .map(|row| Listed { link: row.link(), live_bytes: row.live_bytes, holds_nodes: row.holds_nodes })
            .collect()
    }

    pub fn needs(&self) -> Vec<Extent> {
        self.extents(|row| row.len)
    }

    /// The part of [`Table::needs`] that has reached the files.
    pub fn written_needs(&self) -> Vec<Extent> {
        self.extents(|row| row.len.min(row.segment.written()))
    }

    fn extents(&self, len: impl Fn(&Row) -> u64) -> Vec<Extent> {
        let extents = self.rows.values().map(|row| Extent { segment: row.segment.id, len: len(row) });
        let mut extents: Vec<_> = extents.filter(|extent| extent.len > 0).collect();
        extents.sort_unstable_by_key(|extent| extent.segment);
        extents
    }
}
