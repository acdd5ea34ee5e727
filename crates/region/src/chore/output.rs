//! Where a chore writes. Nodes and moved values get separate segments, since nodes die much sooner.

use std::{collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;

use crate::{
    Chunk, Error, Region,
    format::{
        frame::{Kind, Place},
        node::Node,
    },
    region::state::State,
    segment::{Appender, Segment},
    store::cache::Block,
};

#[derive(Default)]
pub struct Appenders {
    pub nodes: Option<Appender>,
    pub values: Option<Appender>,
}

pub struct Output {
    region: Region,
    appenders: Appenders,
    written: BTreeMap<u32, Arc<Segment>>,
    caches_leaves: bool,
    body: Vec<u8>,
}

impl Output {
    pub fn new(region: Region, state: &mut State) -> Self {
        let Appenders { nodes, values } = mem::take(&mut state.upkeep.appenders);
        let appenders = Appenders {
            nodes: nodes.and_then(Appender::if_open),
            values: values.and_then(Appender::if_open),
        };
        let caches_leaves = mem::take(&mut state.tree_was_read);
        Self { region, appenders, written: BTreeMap::new(), caches_leaves, body: Vec::new() }
    }

    /// The segments that have been written to.
    pub fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.written.values()
    }

    pub fn take_appenders(&mut self) -> Appenders {
        mem::take(&mut self.appenders)
    }

    pub fn node(&mut self, level: u8, run: &[u8]) -> Place {
        Node::encode(level, run, &mut self.body);
        let appender = open(&self.region, &mut self.appenders.nodes);
        let place = appender.append(Kind::Node, &self.body);
        if level > 0 || self.caches_leaves {
            let node = Node::parse(Bytes::copy_from_slice(&self.body)).expect("a chore writes valid nodes");
            appender.segment.remember(&place, Block::Node(Arc::new(node)));
        }
        place
    }

    /// Copies a value that has been read from `from`, and so checked against its digest.
    pub fn value(&mut self, value: &[u8], from: &Place) -> Place {
        open(&self.region, &mut self.appenders.values).append_known(Kind::Value, value, from.digest)
    }

    /// Blocking. Writes what was appended. After the last flush, all of it is durable.
    pub fn flush(&mut self, is_last: bool) -> Result<Vec<Chunk>, Error> {
        let (folder, mut chunks) = (self.region.folder(), Vec::new());
        // Every commit on the disk waits behind whatever one sync writes.
        let config = self.region.config();
        let max_unsynced_bytes =
            if self.region.is_pressed() { config.sync_bytes } else { config.step_bytes / 4 };
        for slot in [&mut self.appenders.nodes, &mut self.appenders.values] {
            let Some(appender) = slot.as_mut().filter(|it| it.end() > it.segment.written()) else { continue };
            folder.store().headroom.claim(appender.end() - appender.segment.written())?;
            chunks.extend(appender.flush(max_unsynced_bytes)?);
            self.written.insert(appender.segment.number, appender.segment.clone());
            *slot = slot.take().and_then(Appender::if_open);
        }
        if is_last {
            self.written.values().try_for_each(|segment| segment.sync_prefix(segment.written()))?;
            folder.note_if_due();
        }
        Ok(chunks)
    }
}

fn open<'a>(region: &Region, slot: &'a mut Option<Appender>) -> &'a mut Appender {
    slot.get_or_insert_with(|| region.new_appender(&mut region.0.state.lock()))
}
