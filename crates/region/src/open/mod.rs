//! Opening exactly one version.
//!
//! It reads the version's commit, the commits back to the newest tree, and its levels' roots, and checks that
//! every listed segment is there and long enough. Whatever lies past the version is ignored.

mod aside;
mod beyond;
mod copy;
mod diagnose;
mod ends;
mod gaps;
mod log;
mod past;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use keelbox_chain::{SegmentId, Version};
use keelbox_machine::planted::{self, Bug};
use parking_lot::Mutex;

use self::log::LogReader;
pub use self::{
    beyond::{Beyond, Line},
    copy::Copying,
    ends::Endings,
};
use crate::{
    DATABASES, Error, Extent, Folder, Pins, Region, Space,
    docket::Docket,
    format::{
        commit::{Checkpoint, Commit, Link, Summary},
        entry::Entry,
        frame::Place,
        shelf::Shelves,
        space,
    },
    region::{self, state::State, table::Table, tail::Tail},
    segment::Segment,
    tree::{Source, Tree},
    txn::RESTORED_AT,
};

/// A version that a folder was found to hold.
pub struct Opened {
    folder: Folder,
    version: Version,
    tree: Summary,
    table: Table,
    tail: Tail,
    shelves: Shelves,
    docket: Docket,
    restored_at: Option<u64>,
    /// Where the frames lie that the commits were read from.
    log: Vec<(SegmentId, u64)>,
}

impl Folder {
    /// Blocking. Opens exactly `version`, in bounded work, and changes nothing.
    pub fn open(&self, version: &Version) -> Result<Opened, Error> {
        self.start_over();
        let newest =
            planted::is_on(Bug::RollTailForward).then(|| self.newest_commit().ok().flatten()).flatten();
        let version = newest.filter(|newest| newest.number > version.number).unwrap_or(*version);
        let opened = Opened::read(self, version).and_then(|opened| {
            if opened.table.disk_bytes() <= self.store().config.verify_at_open_bytes {
                opened.verify_all()?;
            }
            Ok(opened)
        });
        opened.map_err(|error| self.diagnose(&version, error))
    }
}

fn of_a_later_release() -> Error {
    Error::Io("the region was written by a later release".into())
}

impl Opened {
    fn empty(folder: &Folder, version: Version) -> Self {
        let tree = Summary { folded: version.number, ..Summary::default() };
        let tail = Tail::new(folder.store().hasher.clone());
        Self {
            folder: folder.clone(),
            version,
            tree,
            table: Table::default(),
            tail,
            shelves: Shelves::default(),
            docket: Docket::default(),
            restored_at: None,
            log: Vec::new(),
        }
    }

    pub(crate) fn read(folder: &Folder, version: Version) -> Result<Self, Error> {
        let (mut reader, mut at) = (LogReader::new(folder), version);
        let (mut checkpoint, mut runs) = (None::<Checkpoint>, Vec::new());
        let mut dockets = Vec::new();
        // Each segment's longest link and newest user.
        let mut uses = BTreeMap::<u32, (Link, u64)>::new();
        let mut note_use = |link: Link, user: u64| {
            let (longest, newest) = uses.entry(link.number).or_insert((link, user));
            (longest.len, *newest) = (longest.len.max(link.len), user.max(*newest));
        };
        while at.number > checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.tree.folded) {
            let Commit { header, docket, run, .. } = reader.commit(&at)?;
            let own = Link { number: header.segment, id: at.segment, len: at.offset + u64::from(at.len) };
            header.links.into_iter().chain([own]).for_each(|link| note_use(link, at.number));
            dockets.extend((checkpoint.is_none() && !docket.is_empty()).then(|| docket.to_vec()));
            checkpoint = checkpoint.or(header.checkpoint);
            runs.push(Bytes::copy_from_slice(&run));
            at = header.previous.version(&at);
        }
        let Checkpoint { tree, segments } = checkpoint.unwrap_or_default();
        segments.iter().for_each(|listed| note_use(listed.link, 0));

        let mut opened = Self { tree, log: reader.frames_read, ..Self::empty(folder, version) };
        let extents: Vec<_> =
            uses.values().map(|(link, _)| Extent { segment: link.id, len: link.len }).collect();
        for (((link, user), extent), size) in uses.values().zip(&extents).zip(folder.sizes(&extents)?) {
            let trailing_bytes = (size - link.len).min(u32::MAX.into());
            opened.table.list(&Segment::new(folder, link.number, *extent, trailing_bytes), link.len, *user);
        }
        for listed in segments {
            let row = opened.table.rows.get_mut(&listed.link.number).expect("it was just listed");
            (row.live_bytes, row.holds_nodes) = (listed.live_bytes, listed.holds_nodes);
        }
        for root in tree.roots() {
            opened.table.segments.get(&root)?.read_node(&root)?;
        }
        runs.into_iter().rev().for_each(|run| opened.tail.push(0, run, std::iter::repeat((None, 0))));
        dockets.iter().rev().try_for_each(|it| opened.docket.replay(it)).ok_or_else(of_a_later_release)?;
        opened.shelves = opened.read_shelves()?;
        let restored_at = opened.get(Space::System, RESTORED_AT)?;
        opened.restored_at = restored_at.and_then(|time| time.first_chunk().copied()).map(u64::from_le_bytes);
        Ok(opened)
    }

    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>, Error> {
        let key = space::key(space as u8, key);
        let (tree, pins) = (Tree::new(&self.tree, self.table.segments.clone()), &mut Pins::default());
        let mut source = Source::Disk { pins, limit_bytes: u64::MAX };
        let blob = match self.tail.get(&key) {
            Some((_, entry)) => self.table.segments.blob(entry)?,
            None if self.tree.totals.count(space as u8) > 0 => tree.get(&mut source, &key)?,
            None => None,
        };
        blob.map(|blob| source.value(&blob)).transpose()
    }

    fn read_shelves(&self) -> Result<Shelves, Error> {
        if let Some(stored) = self.get(Space::Shelves, b"")? {
            return Shelves::decode(&stored).ok_or_else(of_a_later_release);
        }
        let mut shelves = Shelves::default();
        // Releases up to 0.5.0 flushed their one database in place, under this key.
        if self.get(Space::Flush, b"")?.is_some() {
            shelves.0.swap(0, DATABASES.into());
        }
        Ok(shelves)
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn needs(&self) -> Vec<Extent> {
        self.table.needs()
    }

    /// Blocking. Reads every needed segment through. Damage is an error only if it is in a live block.
    pub fn verify_all(&self) -> Result<(), Error> {
        self.verify_where(|_| true)
    }

    /// Blocking. [`verify_all`](Self::verify_all) for some of the segments.
    pub fn verify_where(&self, is_chosen: impl Fn(SegmentId) -> bool) -> Result<(), Error> {
        for row in self.table.rows.values().filter(|row| is_chosen(row.segment.id)) {
            if self.folder.authentic_until(row.segment.id, 0, row.len)? < row.len {
                self.verify_live(row.segment.number).map_err(|error| self.widen(error))?;
            }
        }
        Ok(())
    }

    /// Blocking. Checks every node, and every live value in one segment.
    pub(crate) fn verify_live(&self, segment: u32) -> Result<(), Error> {
        self.for_each_live(|entry| match entry.pointer() {
            Some(place) if place.segment == segment => {
                self.table.segments.get(&place)?.read(&place).map(drop)
            }
            _ => Ok(()),
        })
    }

    /// Asks for the rest of a damaged segment too.
    pub(crate) fn widen(&self, error: Error) -> Error {
        self.folder.widen(error, &self.needs())
    }

    fn for_each_live(&self, visit: impl FnMut(Entry<'_>) -> Result<(), Error>) -> Result<(), Error> {
        self.walk_live(|_| {}, visit)
    }

    fn walk_live(
        &self,
        on_node: impl FnMut(&Place),
        mut visit: impl FnMut(Entry<'_>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let tree = Tree::new(&self.tree, self.table.segments.clone());
        tree.walk(on_node, &mut |entry| {
            if self.tail.get(entry.key).is_none() { visit(entry) } else { Ok(()) }
        })?;
        self.tail.newest_entries().filter(|entry| entry.size().is_some()).try_for_each(visit)
    }

    /// No I/O: segments are created by the first write. Call it only after this generation's fence.
    pub fn begin(self, generation: u64, quota_bytes: u64) -> Region {
        let Self { folder, version, tree, table, tail, shelves, docket, restored_at, .. } = self;
        let mut state = State::new(folder.store().clone(), version, tree, table, tail);
        (state.shelves, state.marks.docket) = (shelves, docket);
        let (state, is_reshelved) = (Mutex::new(state), (shelves != Shelves::default()).into());
        Region(Arc::new(region::Shared {
            faults: folder.faults(),
            folder,
            generation,
            quota_bytes,
            is_reshelved,
            restored_at,
            state,
        }))
    }
}
