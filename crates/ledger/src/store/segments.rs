//! The Raft log on disk: numbered files that are only appended to.
//!
//! Each sync adds one frame, with the vote and the changes since the last. Reading stops at the first bad frame,
//! bad block or gap, and drops all that follows, so what is left is always the log as it once was. Syncs overlap,
//! so a file can be durable before the end of the one before it: each file therefore says how long that one is.
//!
//! The last file is written ahead with zeros, so that the sync of a short frame changes no metadata. They never
//! reach past the size at which a file is closed, so in any other file zeros are damage.

use std::{collections::VecDeque, io, sync::Arc};

use keelbox_chain::Record;
use keelbox_machine::{Open, Overlap};
use serde::{Deserialize, Serialize};

use super::{
    extent::{Extent, Note},
    folder::{Folder, is_lost, number_in, numbered},
    frames::Frames,
};
use crate::{
    protocol::Term,
    raft::{Encoded, Position},
};

const KIND: &str = "log";
/// The zeros written at a time.
pub(super) const AHEAD_BYTES: u64 = 128 << 10;
/// A longer frame would use them up too soon to be worth writing its bytes twice.
const SHORT_FRAME_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Frame {
    pub vote: Term,
    /// Whether the replica that has the vote is known to have won.
    pub elected: bool,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Change {
    /// An entry, with no command if it opens a term.
    Append(Position, Option<Encoded>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Opens a file, with the length of the file before it. Format 1 has none.
    Follows(u64),
    /// Anchors that this replica keeps as a witness. Only format 3 has this and the next.
    MoreAnchors(Vec<Record>),
    /// All that it keeps, in place of those written before.
    AllAnchors(Vec<Record>),
    /// The log is committed as far as this entry. Formats before 5 have none.
    Committed(Position),
    /// The log was durable this far when this frame was written. Formats before 6 have none.
    Synced(Extent),
}

impl Frame {
    fn synced(&self) -> Option<Extent> {
        self.changes.iter().find_map(|change| if let Change::Synced(it) = change { Some(*it) } else { None })
    }

    fn last_index(&self) -> u64 {
        let index = |change: &Change| if let Change::Append(at, _) = change { at.index } else { 0 };
        self.changes.iter().map(index).max().unwrap_or(0)
    }
}

pub(super) struct Segments {
    folder: Folder,
    pub note: Arc<Note<Extent>>,
    segment_bytes: u64,
    /// Each file's number, and the highest index in it. Each has at least one frame.
    files: VecDeque<(u64, u64)>,
    tail: Option<Tail>,
}

struct Tail {
    name: String,
    frames: Frames,
    size: u64,
    /// Where the zeros end.
    ahead: u64,
    /// It is of an earlier format, and so takes no more. The next file then makes an earlier release refuse the folder.
    is_old: bool,
}

/// What reading has found, and what must be done before any of it counts as durable.
#[must_use]
pub(super) struct Repair {
    /// Something is gone that was durable, so no power cut explains it.
    pub is_damaged: bool,
    /// The files after the intact log.
    dropped: Vec<u64>,
    /// The last frames, each with its file and offset. Their syncs may have failed, or never have run.
    unsure: VecDeque<(u64, u64, Vec<u8>)>,
}

impl Segments {
    /// Gives each intact frame to `replay`, until that says that one does not follow on. Changes nothing. A replica
    /// that is `alone` in its group has nobody to make good a loss, so it refuses damage that no power cut can explain.
    pub fn read(
        folder: &Folder,
        names: &[String],
        alone: bool,
        segment_bytes: u64,
        mut replay: impl FnMut(&Frame) -> bool,
    ) -> io::Result<(Self, Repair)> {
        let numbers: Vec<_> = names.iter().filter_map(|name| number_in(name, KIND)).collect();
        let mut segments = Self {
            folder: folder.clone(),
            note: Note::new(folder, "extent"),
            segment_bytes,
            files: VecDeque::new(),
            tail: None,
        };
        let (mut unsure, mut damaged) = (VecDeque::new(), false);
        // What each intact frame beyond the intact log says was durable.
        let (mut later, mut has_bad_block, mut unread) = (Vec::new(), false, &numbers[..]);
        for (read, &number) in numbers.iter().enumerate() {
            if number != numbers[0] + read as u64 {
                damaged = true;
                break;
            }
            let (mut file, before) = (segments.tail(number), segments.tail.as_ref().map(|tail| tail.size));
            let (bytes, is_readable) = folder.read_good_part(&file.name)?;
            let is_short = |change: &Change| matches!(change, Change::Follows(size) if before.is_some_and(|found| found != *size));
            let follows = |frame: &Frame| !frame.changes.first().is_some_and(is_short) && replay(frame);
            let Scan { ends, last_index } = scan(&file.frames, &bytes, follows)?;
            let end = *ends.last().expect("it starts with zero");
            let whole = is_readable && end == bytes.len() && end > 0;
            // The first frame is written together with the header.
            later.extend(
                file.frames.salvage(&bytes, end.max(file.frames.header().len())).map(|it: Frame| it.synced()),
            );
            damaged = !whole && (!is_readable || !later.is_empty() || read + 1 < numbers.len());
            (has_bad_block, unread) = (!is_readable, &numbers[read + 1..]);
            for frame in ends.windows(2).rev().take(Overlap::MAX_APPENDS).rev() {
                unsure.push_back((number, frame[0] as u64, bytes[frame[0]..frame[1]].to_vec()));
            }
            unsure.drain(..unsure.len().saturating_sub(Overlap::MAX_APPENDS));
            if end > 0 {
                segments.files.push_back((number, last_index));
                (file.size, file.is_old) = (end as u64, !bytes.starts_with(&file.frames.header()));
                segments.tail = Some(file);
            }
            if !whole {
                break;
            }
        }
        let is_cut_short = segments.extent() < segments.note.read()?;
        if alone && (damaged || is_cut_short) {
            return Err(folder.beyond_repair(KIND));
        }
        for file in unread.iter().map(|&number| segments.tail(number)).take(Overlap::MAX_APPENDS) {
            let (bytes, _) = folder.read_good_part(&file.name)?;
            later
                .extend(file.frames.salvage(&bytes, file.frames.header().len()).map(|it: Frame| it.synced()));
        }
        // Syncs overlap, so a power cut can leave a few frames beyond one that it tore.
        let is_damaged = has_bad_block
            || is_cut_short
            || later.len() >= Overlap::MAX_APPENDS
            || later.into_iter().flatten().any(|synced| synced > segments.extent());
        let dropped = numbers[segments.files.len()..].to_vec();
        Ok((segments, Repair { is_damaged, dropped, unsure }))
    }

    /// Removes what follows the intact log, and makes the rest durable.
    pub fn repair(&self, Repair { is_damaged, dropped, mut unsure }: Repair) -> io::Result<()> {
        if is_damaged {
            self.note.withdraw()?;
        }
        for &number in dropped.iter().rev() {
            self.folder.remove(&numbered(KIND, number))?;
            self.folder.sync()?;
        }
        for frames in unsure.make_contiguous().chunk_by(|a, b| a.0 == b.0) {
            let name = numbered(KIND, frames[0].0);
            let file = self.folder.open(&name, Open::Existing)?;
            if let Some(tail) = self.tail.as_ref().filter(|tail| tail.name == name) {
                file.truncate(tail.size)?;
            }
            // After a failed sync, bytes can be read back that no later sync will save unless they are written again.
            frames.iter().try_for_each(|(_, offset, bytes)| file.write_at(bytes, *offset))?;
            file.sync()?;
        }
        Ok(())
    }

    pub fn extent(&self) -> Extent {
        let end = self.files.back().zip(self.tail.as_ref());
        end.map(|(&(file, _), tail)| Extent { file, bytes: tail.size }).unwrap_or_default()
    }

    fn tail(&self, number: u64) -> Tail {
        let name = numbered(KIND, number);
        Tail { frames: self.folder.frames(&name), name, size: 0, ahead: 0, is_old: false }
    }

    /// Writes `frame`, and returns the sync that makes it durable. After an error the log must be opened again.
    pub fn append(&mut self, mut frame: Frame) -> io::Result<impl FnOnce() -> io::Result<()> + use<>> {
        if self.tail.as_ref().is_none_or(|tail| tail.is_old || tail.size >= self.segment_bytes) {
            let number = self.files.back().map_or(0, |(number, _)| number + 1);
            if let Some(full) = self.tail.replace(self.tail(number)) {
                frame.changes.insert(0, Change::Follows(full.size));
            }
            self.files.push_back((number, 0));
        }
        let tail = self.tail.as_mut().expect("there is a tail");
        let is_new = tail.size == 0;
        // Opened each time, so that syncs that overlap each hear of a failure.
        let file = self.folder.open(&tail.name, if is_new { Open::New } else { Open::Existing })?;
        let mut bytes = if is_new { tail.frames.header() } else { Vec::new() };
        tail.frames.push(&mut bytes, tail.size, &frame);
        let end = tail.size + bytes.len() as u64;
        if end > tail.ahead && bytes.len() <= SHORT_FRAME_BYTES {
            tail.ahead = (end + AHEAD_BYTES).min(self.segment_bytes).max(end);
            bytes.resize((tail.ahead - tail.size) as usize, 0);
        }
        file.write_at(&bytes, tail.size)?;
        tail.size = end;
        let (_, last_index) = self.files.back_mut().expect("the tail is listed");
        *last_index = frame.last_index().max(*last_index);
        let folder = self.folder.clone();
        Ok(move || {
            file.sync()?;
            if is_new {
                folder.sync()?;
            }
            Ok(())
        })
    }

    /// Forgets the oldest files, as far as they hold nothing past `index`, and returns their names in order.
    pub fn release(&mut self, index: u64) -> Vec<String> {
        let older = self.files.iter().take(self.files.len().saturating_sub(1));
        let covered = older.take_while(|(_, last_index)| *last_index <= index).count();
        self.files.drain(..covered).map(|(number, _)| numbered(KIND, number)).collect()
    }
}

/// The frames of one file that belong to the log.
struct Scan {
    /// Zero, and then where each frame ends. The header counts as part of the first.
    ends: Vec<usize>,
    last_index: u64,
}

fn scan(frames: &Frames, bytes: &[u8], mut follows: impl FnMut(&Frame) -> bool) -> io::Result<Scan> {
    let mut scan = Scan { ends: vec![0], last_index: 0 };
    let mut read = || -> io::Result<()> {
        let mut end = frames.check_header(bytes)?;
        while end < bytes.len() {
            let (frame, size) = frames.take::<Frame>(&bytes[end..], end as u64)?;
            if !follows(&frame) {
                break;
            }
            end += size;
            scan.ends.push(end);
            scan.last_index = scan.last_index.max(frame.last_index());
        }
        Ok(())
    };
    match read() {
        Err(error) if !is_lost(&error) => Err(error),
        _ => Ok(scan),
    }
}
