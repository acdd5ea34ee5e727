//! Where a chore writes. Moved values and the nodes of each level get separate segments, since each die at their own
//! pace.

use std::{collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;
use keelbox_store::sync_together;

use crate::{
    Chunk, Error, Region,
    format::{
        frame::{Kind, Place},
        node::Node,
    },
    region::state::State,
    segment::{Appender, Segment},
    store::{Shared, cache::Block},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    Nodes { level: usize },
    Values,
}

pub type Appenders = Vec<(Stream, Appender)>;

/// Segments to which a chore has written without syncing.
pub struct Unsynced(Vec<Arc<Segment>>);

impl Unsynced {
    /// Blocking. A segment remembers a failed sync, so the chore hears of it before it is done.
    pub fn sync(self) {
        for segment in self.0 {
            let _ = segment.sync_prefix(segment.written());
        }
    }
}

pub struct Output {
    region: Region,
    appenders: Appenders,
    written: BTreeMap<u32, (Arc<Segment>, Stream)>,
    caches_leaves: bool,
    body: Vec<u8>,
    /// What has been appended.
    pub bytes: u64,
    /// `bytes`, when the unsynced ones were last taken.
    taken_bytes: u64,
}

impl Output {
    pub fn new(region: Region, state: &mut State) -> Self {
        let appenders = still_open(mem::take(&mut state.upkeep.appenders));
        let caches_leaves = mem::take(&mut state.tree_was_read);
        Self {
            region,
            appenders,
            written: BTreeMap::new(),
            caches_leaves,
            body: Vec::new(),
            bytes: 0,
            taken_bytes: 0,
        }
    }

    /// The segments that have been written to.
    pub fn segments(&self) -> impl Iterator<Item = &(Arc<Segment>, Stream)> {
        self.written.values()
    }

    pub(crate) fn store(&self) -> &Arc<Shared> {
        self.region.folder().store()
    }

    pub fn is_pressed(&self) -> bool {
        self.region.is_pressed()
    }

    pub fn take_appenders(&mut self) -> Appenders {
        mem::take(&mut self.appenders)
    }

    pub fn node(&mut self, level: usize, height: u8, entries: &[u8]) -> Place {
        Node::encode(height, entries, &mut self.body);
        let appender = open(&self.region, &mut self.appenders, Stream::Nodes { level });
        let place = appender.append(Kind::Node, &self.body);
        if height > 0 || self.caches_leaves && level == 0 {
            let node = Node::parse(Bytes::copy_from_slice(&self.body)).expect("a chore writes valid nodes");
            appender.segment.remember(&place, Block::Node(Arc::new(node)));
        }
        self.bytes += place.frame_bytes();
        place
    }

    /// Copies a value that has been read from `from`, and so checked against its digest.
    pub fn value(&mut self, value: &[u8], from: &Place) -> Place {
        self.bytes += from.frame_bytes();
        open(&self.region, &mut self.appenders, Stream::Values).append_known(Kind::Value, value, from.digest)
    }

    /// Blocking. Writes what was appended. After the last flush, all of it is durable.
    pub fn flush(&mut self, is_last: bool) -> Result<Vec<Chunk>, Error> {
        let (folder, mut chunks) = (self.region.folder(), Vec::new());
        // Every commit on the disk waits behind whatever one sync writes.
        let config = self.region.config();
        let max_unsynced_bytes =
            if is_last || self.region.is_pressed() { config.sync_bytes } else { config.step_bytes / 4 };
        for (stream, appender) in self.appenders.iter_mut().filter(|(_, it)| it.end() > it.segment.written())
        {
            folder.store().headroom.claim(appender.end() - appender.segment.written())?;
            chunks.extend(appender.flush(max_unsynced_bytes, true)?);
            self.written.insert(appender.segment.number, (appender.segment.clone(), *stream));
        }
        self.appenders = still_open(mem::take(&mut self.appenders));
        if is_last {
            let segments = self.segments().map(|(segment, _)| (segment, segment.unsynced_bytes())).collect();
            sync_together(segments, |it| it.start_sync(), |it| it.sync_prefix(it.written()))?;
            folder.note_if_due();
        }
        Ok(chunks)
    }

    /// What has been flushed and not synced, each time that half as much has gathered as would make a flush sync.
    pub fn take_unsynced(&mut self) -> Option<Unsynced> {
        if self.bytes - self.taken_bytes < self.region.config().sync_bytes / 2 {
            return None;
        }
        self.taken_bytes = self.bytes;
        let segments = self.segments().map(|(segment, _)| segment);
        let unsynced: Vec<_> = segments.filter(|segment| segment.unsynced_bytes() > 0).cloned().collect();
        (!unsynced.is_empty()).then_some(Unsynced(unsynced))
    }
}

fn still_open(appenders: Appenders) -> Appenders {
    appenders.into_iter().filter_map(|(stream, appender)| Some((stream, appender.if_open()?))).collect()
}

fn open<'a>(region: &Region, appenders: &'a mut Appenders, stream: Stream) -> &'a mut Appender {
    let index = appenders.iter().position(|it| it.0 == stream).unwrap_or_else(|| {
        let state = &mut *region.0.state.lock();
        let appender = match stream {
            Stream::Nodes { level } => region.new_appender_for(state, state.tree.levels[level].node_bytes),
            Stream::Values => region.new_appender(state),
        };
        appenders.push((stream, appender));
        appenders.len() - 1
    });
    &mut appenders[index].1
}
