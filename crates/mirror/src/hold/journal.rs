//! A trial: one journal for all the commits that a host mirrors, with one sync for each batch.
//!
//! Chunks also go into their folders, unsynced. When a journal file has filled, the folders are synced in the
//! background and the file is used again. Nothing replays it yet, so it is fit only for measuring.

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

use keelbox_chain::TenantName;
use keelbox_machine::{File, Open};
use keelbox_region::Chunk;
use parking_lot::Mutex;

use super::copy::{Claim, Copy};
use crate::{
    host::Host,
    protocol::{Notice, span},
};

const FILE_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(super) struct Journal {
    queue: Mutex<Queue>,
    writer: Mutex<Writer>,
}

#[derive(Default)]
struct Queue {
    entries: Vec<(Arc<Copy>, Claim, Chunk)>,
    working: bool,
}

#[derive(Default)]
struct Writer {
    files: Vec<Arc<dyn File>>,
    offset: u64,
    dirty: BTreeMap<TenantName, Arc<Copy>>,
}

impl Journal {
    pub fn push(&self, copy: Arc<Copy>, claim: Claim, chunk: Chunk) {
        self.queue.lock().entries.push((copy, claim, chunk));
    }

    pub fn work(self: &Arc<Self>, host: &Arc<Host>) {
        let mut queue = self.queue.lock();
        if queue.entries.is_empty() || std::mem::replace(&mut queue.working, true) {
            return;
        }
        let (journal, shared) = (self.clone(), host.clone());
        host.machine.system.spawn_blocking(Box::new(move || {
            loop {
                let batch = {
                    let mut queue = journal.queue.lock();
                    queue.working = !queue.entries.is_empty();
                    std::mem::take(&mut queue.entries)
                };
                if batch.is_empty() {
                    return;
                }
                if let Err(error) = journal.writer.lock().write(&shared, &batch) {
                    batch
                        .iter()
                        .for_each(|(copy, ..)| copy.fault(&keelbox_region::Error::Io(error.to_string())));
                }
            }
        }));
    }
}

impl Writer {
    fn write(&mut self, host: &Host, batch: &[(Arc<Copy>, Claim, Chunk)]) -> io::Result<()> {
        while self.files.len() < 2 {
            let path: PathBuf = host.store.disk_dir().join(format!("journal-{}", self.files.len()));
            let file = host.machine.disk.open(&path, Open::OrCreate)?;
            // Written once, so that later syncs change no metadata.
            file.write_at(&vec![0; FILE_BYTES as usize], 0)?;
            file.sync()?;
            self.files.push(file);
        }
        let mut bytes = Vec::new();
        for (copy, _, chunk) in batch {
            bytes.extend_from_slice(copy.name.as_str().as_bytes());
            bytes.extend_from_slice(&chunk.segment.random);
            bytes.extend_from_slice(&chunk.offset.to_le_bytes());
            bytes.extend_from_slice(&chunk.bytes);
        }
        self.files[0].write_at(&bytes, self.offset)?;
        self.files[0].sync()?;
        host.metrics.syncs.inc();
        self.offset += bytes.len() as u64;
        for (_, claim, chunk) in batch {
            claim.line.tell(Notice::Synced(claim.ticket, vec![span(chunk)]));
        }
        for (copy, _, chunk) in batch {
            copy.folder.put(chunk).map_err(io::Error::other)?;
            self.dirty.entry(copy.name.clone()).or_insert_with(|| copy.clone());
        }
        if self.offset > FILE_BYTES {
            self.files.swap(0, 1);
            self.offset = 0;
            let dirty = std::mem::take(&mut self.dirty);
            host.machine.system.spawn_blocking(Box::new(move || {
                for copy in dirty.values() {
                    if let Err(error) = copy.folder.sync() {
                        copy.fault(&error);
                    }
                }
            }));
        }
        Ok(())
    }
}
