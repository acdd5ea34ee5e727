//! The anchors that a replica keeps as a witness, on disk.
//!
//! They have files of their own, so that their syncs wait for none of Raft's. Two files are written over in turn, each
//! for one **lap**, so a sync changes no metadata and does not wait for the filesystem's journal either.
//!
//! The files hold a set of anchors, in no order. One that is settled does no harm, and nor do the
//! remains of an earlier lap. A file is written over only when all of its anchors that are still kept are durable in the
//! other. A start writes all that it has read into a new file, and then removes the old ones.
//!
//! Each frame is numbered, and names those that were durable and still needed when it was written. If one that the newest
//! frame names is gone, that is damage and no power cut.

use std::{
    collections::{BTreeMap, VecDeque},
    io, mem,
    ops::Range,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use keelbox_chain::Record;
use keelbox_machine::{Append, Open, Overlap};
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::Instant};

use super::{
    folder::{Folder, is_lost, number_in, numbered},
    frames::Frames,
    segments::AHEAD_BYTES,
};
use crate::{Witness, witness::place};

const KIND: &str = "witnessed";

#[derive(Serialize, Deserialize)]
struct Frame {
    /// Numbers go on from one start to the next.
    number: u64,
    needs: Range<u64>,
    anchors: Vec<Record>,
}

/// What a start makes of the files.
pub(super) enum Found {
    Nothing,
    Whole,
    Damage,
}

/// Appends are numbered from 1, and become durable in that order.
pub(crate) struct Witnessed {
    folder: Folder,
    files: Arc<Mutex<Files>>,
    overlap: Overlap,
    unwritten: Vec<Record>,
    under_way: VecDeque<oneshot::Receiver<io::Result<()>>>,
    durable: u64,
    lap: Lap,
    /// A frame's number is this and its append's.
    numbered_from: u64,
    /// The first append of this lap, and the first that is still needed.
    lap_began: u64,
    first_needed: u64,
    /// The anchors of this lap so far, and of a whole one.
    bytes: u64,
    lap_bytes: u64,
}

enum Lap {
    /// Nothing that was read back counts as durable yet.
    NotBegun,
    /// With what was kept as it began. Nearly all of that is applied by half-way, and need not be written again.
    FirstHalf(Vec<Record>),
    /// The other file is needless once the append with this number is durable.
    SecondHalf(u64),
}

/// Only the one append that is writing uses these.
struct Files {
    /// The one that is being written, and the other.
    pair: [LapFile; 2],
    offset: u64,
    ahead_bytes: u64,
    /// Those of earlier starts.
    old: Vec<String>,
    may_write: bool,
}

struct LapFile {
    name: String,
    frames: Frames,
    size: u64,
}

impl Witnessed {
    /// Adds the anchors in the folder's files to `anchors`. Changes nothing. Blocks.
    pub(super) fn open(
        folder: &Folder,
        names: &[String],
        lap_bytes: u64,
        anchors: &mut Vec<Record>,
    ) -> io::Result<(Self, Found)> {
        let numbers = names.iter().filter_map(|name| number_in(name, KIND));
        let old: Vec<_> = numbers.clone().map(|number| numbered(KIND, number)).collect();
        let (mut needs, mut are_readable) = (BTreeMap::new(), true);
        for name in &old {
            let (bytes, is_readable) = folder.read_good_part(name)?;
            are_readable &= is_readable;
            match read(&folder.frames(name), &bytes, anchors, &mut needs) {
                Err(error) if !is_lost(&error) => return Err(error),
                _ => {}
            }
        }
        let (numbered_from, mut needed) =
            needs.last_key_value().map(|(&it, needs)| (it, needs.clone())).unwrap_or_default();
        let found = match are_readable && needed.all(|number| needs.contains_key(&number)) {
            true if old.is_empty() => Found::Nothing,
            true => Found::Whole,
            false => Found::Damage,
        };
        let first = numbers.max().map_or(0, |last| last + 1);
        let file = |name: String| LapFile { frames: folder.frames(&name), name, size: 0 };
        let pair = [first, first + 1].map(|number| file(numbered(KIND, number)));
        let witnessed = Self {
            folder: folder.clone(),
            files: Arc::new(Mutex::new(Files {
                pair,
                offset: 0,
                ahead_bytes: AHEAD_BYTES.min(lap_bytes),
                old,
                may_write: true,
            })),
            overlap: Overlap::allowed(),
            unwritten: Vec::new(),
            under_way: VecDeque::new(),
            durable: 0,
            lap: Lap::NotBegun,
            bytes: 0,
            lap_bytes,
            numbered_from,
            lap_began: 1,
            first_needed: 1,
        };
        Ok((witnessed, found))
    }

    /// Makes every append fail, and so keeps the files as they were found.
    pub(super) fn forbid_writes(&mut self) {
        self.files.lock().may_write = false;
    }

    pub fn push(&mut self, anchor: Record) {
        self.unwritten.push(anchor);
    }

    pub fn unwritten(&self) -> usize {
        self.unwritten.len()
    }

    /// The number of the append after which all that the witness keeps by now is durable.
    pub fn needed(&self) -> u64 {
        self.begun() + u64::from(self.has_more())
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    fn begun(&self) -> u64 {
        self.durable + self.under_way.len() as u64
    }

    fn has_more(&self) -> bool {
        !self.unwritten.is_empty() || matches!(self.lap, Lap::NotBegun)
    }

    /// Whether anchors wait for a disk that has nothing to do.
    pub fn is_due(&self) -> bool {
        !self.unwritten.is_empty() && self.under_way.is_empty()
    }

    /// Begins to write and sync all that waits, unless it had better wait for the append under way.
    pub fn begin(&mut self, witness: &Witness, syncs: &Histogram) {
        let Some(append) = self.has_more().then(|| self.overlap.begin().ok()).flatten() else { return };
        let (mut anchors, number, mut begins_lap) = (mem::take(&mut self.unwritten), self.begun() + 1, false);
        self.unwritten.reserve(anchors.len());
        self.bytes += anchors.iter().map(|anchor| anchor.bytes().len() as u64).sum::<u64>();
        match &mut self.lap {
            Lap::NotBegun => {
                anchors = witness.kept().cloned().collect();
                self.lap = Lap::SecondHalf(number);
            }
            Lap::FirstHalf(older) if self.bytes >= self.lap_bytes / 2 => {
                anchors.extend(older.drain(..).filter(|it| witness.find(it.tenant(), place(it)).is_some()));
                (self.lap, self.first_needed) = (Lap::SecondHalf(number), self.lap_began);
            }
            Lap::SecondHalf(last) if self.bytes >= self.lap_bytes && self.durable >= *last => {
                (self.lap, self.bytes, begins_lap) =
                    (Lap::FirstHalf(witness.kept().cloned().collect()), 0, true);
                self.lap_began = number;
            }
            _ => {}
        }
        let [number, first, end] =
            [number, self.first_needed, self.durable + 1].map(|it| self.numbered_from + it);
        let frame = Frame { number, needs: first..end, anchors };
        let (folder, files, syncs) = (self.folder.clone(), self.files.clone(), syncs.clone());
        let (done, result) = oneshot::channel();
        self.under_way.push_back(result);
        self.folder.spawn_steps(async move {
            let began = Instant::now();
            let synced = write(&folder, &files, &append, &frame, begins_lap).await;
            syncs.observe(began.elapsed().as_secs_f64());
            drop(append);
            let failed = |error: io::Error| {
                io::Error::new(error.kind(), format!("cannot write witnessed anchors in {folder}: {error}"))
            };
            drop(done.send(synced.map_err(failed)));
        });
    }

    /// Ready when one more append is durable. After an error, nothing more may be done with these files.
    pub fn poll_durable(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let Some(oldest) = self.under_way.front_mut() else { return Poll::Pending };
        ready!(Pin::new(oldest).poll(context)).map_err(|_| io::Error::other("the group has stopped"))??;
        self.under_way.pop_front();
        self.durable += 1;
        Poll::Ready(Ok(()))
    }
}

/// Adds a file's anchors to `anchors`, and what each frame needs to `needs`. It may end with the error for damage.
fn read(
    frames: &Frames,
    bytes: &[u8],
    anchors: &mut Vec<Record>,
    needs: &mut BTreeMap<u64, Range<u64>>,
) -> io::Result<()> {
    match frames.read_header(bytes) {
        Ok((..=5, mut offset)) => loop {
            let (more, size) = frames.take::<Vec<Record>>(&bytes[offset..], offset as u64)?;
            anchors.extend(more);
            offset += size;
        },
        Err(error) if !is_lost(&error) => return Err(error),
        _ => {}
    }
    for frame in frames.salvage::<Frame>(bytes, frames.header().len()) {
        needs.insert(frame.number, frame.needs);
        anchors.extend(frame.anchors);
    }
    Ok(())
}

async fn write(
    folder: &Folder,
    files: &Mutex<Files>,
    append: &Append,
    frame: &Frame,
    begins_lap: bool,
) -> io::Result<()> {
    let sync = files.lock().write(folder, frame, begins_lap)?;
    append.sync(sync).await
}

impl Files {
    /// Writes one frame, and returns the sync that makes it durable.
    fn write(
        &mut self,
        folder: &Folder,
        frame: &Frame,
        begins_lap: bool,
    ) -> io::Result<impl FnOnce() -> io::Result<()> + use<>> {
        if !self.may_write {
            return Err(io::Error::other("the disk could not be marked as lost"));
        }
        if begins_lap {
            self.pair.reverse();
            self.offset = 0;
        }
        let LapFile { name, frames, size } = &mut self.pair[0];
        let is_new = *size == 0;
        let mut bytes = if self.offset == 0 { frames.header() } else { Vec::new() };
        bytes.reserve(frame.anchors.iter().map(|anchor| anchor.bytes().len()).sum::<usize>() / 16 * 17 + 64);
        frames.push(&mut bytes, self.offset, frame);
        let (start, end) = (self.offset, self.offset + bytes.len() as u64);
        if end > *size {
            *size = end + self.ahead_bytes;
            bytes.resize((*size - start) as usize, 0);
        }
        self.offset = end;
        // Opened each time, so that syncs that overlap each hear of a failure.
        let file = folder.open(name, if is_new { Open::New } else { Open::Existing })?;
        // Otherwise every try at a start on a full disk would leave a file behind.
        file.write_at(&bytes, start).inspect_err(|_| drop(is_new.then(|| folder.remove(name))))?;
        let (new_in, old) = (is_new.then(|| folder.clone()), mem::take(&mut self.old));
        Ok(move || {
            file.sync()?;
            let Some(folder) = new_in else { return Ok(()) };
            folder.sync()?;
            old.iter().try_for_each(|name| folder.remove(name))
        })
    }
}
