//! The Raft log on disk: numbered files that are only appended to.
//!
//! Each sync adds one frame, with the vote and the changes since the last. Reading stops at the first bad frame
//! or missing file, and drops all that follows, so what is left is always the log as it once was.
//!
//! The last file is written ahead with zeros, so that the sync of a short frame changes no metadata. They never
//! reach past the size at which a file is closed, so in any other file zeros are damage.

use std::{collections::VecDeque, io};

use keelbox_machine::Open;
use serde::{Deserialize, Serialize};

use super::folder::{Folder, Frames, is_lost, number_in, numbered};
use crate::{
    protocol::Term,
    raft::{Encoded, Position},
};

const KIND: &str = "log";
/// The zeros written at a time.
const AHEAD_BYTES: u64 = 128 << 10;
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
}

impl Frame {
    fn last_index(&self) -> u64 {
        let index = |change: &Change| if let Change::Append(at, _) = change { at.index } else { 0 };
        self.changes.iter().map(index).max().unwrap_or(0)
    }
}

pub(super) struct Segments {
    folder: Folder,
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
}

impl Segments {
    /// Gives each intact frame to `replay`. A replica that is `alone` in its group has nobody to make good a
    /// loss, so it refuses damage that no power cut can explain.
    pub fn open(
        folder: &Folder,
        names: &[String],
        alone: bool,
        segment_bytes: u64,
        mut replay: impl FnMut(Frame),
    ) -> io::Result<Self> {
        let numbers: Vec<_> = names.iter().filter_map(|name| number_in(name, KIND)).collect();
        let mut segments = Self { folder: folder.clone(), segment_bytes, files: VecDeque::new(), tail: None };
        let (mut tail_bytes, mut damaged) = (Vec::new(), false);
        for (read, &number) in numbers.iter().enumerate() {
            if number != numbers[0] + read as u64 {
                damaged = true;
                break;
            }
            let name = numbered(KIND, number);
            let (frames, mut bytes) = (folder.frames(&name), folder.read(&name)?);
            let (end, last_index) = scan(&frames, &bytes, &mut replay)?;
            let whole = end == bytes.len() && last_index.is_some();
            damaged = !whole
                && (read + 1 < numbers.len() || end > 0 && frames.intact_after(&bytes[end..], end as u64));
            if let Some(last_index) = last_index {
                segments.files.push_back((number, last_index));
                bytes.truncate(end);
                tail_bytes = bytes;
            }
            if !whole {
                break;
            }
        }
        if damaged && alone {
            let cause = format!("the log in {folder} is damaged, and its group has no other replica");
            return Err(io::Error::new(io::ErrorKind::Unsupported, cause));
        } else if damaged {
            tracing::warn!(%folder, "the log is damaged; its later part will come from the other replicas");
        }
        segments.cut(&numbers[segments.files.len()..], &tail_bytes)?;
        Ok(segments)
    }

    /// Removes what follows the intact log, and makes the rest durable.
    fn cut(&mut self, dropped: &[u64], tail_bytes: &[u8]) -> io::Result<()> {
        for &number in dropped.iter().rev() {
            self.folder.remove(&numbered(KIND, number))?;
            self.folder.sync()?;
        }
        let Some(&(number, _)) = self.files.back() else { return Ok(()) };
        let mut tail = self.tail(number);
        let file = self.folder.open(&tail.name, Open::Existing)?;
        tail.size = tail_bytes.len() as u64;
        file.truncate(tail.size)?;
        // After a failed sync, bytes can be read back that no later sync will save unless they are written again.
        file.write_at(tail_bytes, 0)?;
        file.sync()?;
        self.tail = Some(tail);
        Ok(())
    }

    fn tail(&self, number: u64) -> Tail {
        let name = numbered(KIND, number);
        Tail { frames: self.folder.frames(&name), name, size: 0, ahead: 0 }
    }

    /// Writes `frame`, and returns the sync that makes it durable. After an error the log must be opened again.
    pub fn append(&mut self, frame: &Frame) -> io::Result<impl FnOnce() -> io::Result<()> + use<>> {
        if self.tail.as_ref().is_none_or(|tail| tail.size >= self.segment_bytes) {
            let number = self.files.back().map_or(0, |(number, _)| number + 1);
            self.tail = Some(self.tail(number));
            self.files.push_back((number, 0));
        }
        let tail = self.tail.as_mut().expect("there is a tail");
        let is_new = tail.size == 0;
        // Opened each time, so that syncs that overlap each hear of a failure.
        let file = self.folder.open(&tail.name, if is_new { Open::OrCreate } else { Open::Existing })?;
        let mut bytes = if is_new { tail.frames.header() } else { Vec::new() };
        tail.frames.push(&mut bytes, tail.size, frame);
        let end = tail.size + bytes.len() as u64;
        if end > tail.ahead && bytes.len() <= SHORT_FRAME_BYTES {
            tail.ahead = (end + AHEAD_BYTES).min(self.segment_bytes).max(end);
            bytes.resize((tail.ahead - tail.size) as usize, 0);
        }
        file.write_at(&bytes, tail.size)?;
        tail.size = end;
        let (_, last_index) = self.files.back_mut().expect("the tail is listed");
        *last_index = frame.last_index().max(*last_index);
        let new_in = is_new.then(|| self.folder.clone());
        Ok(move || file.sync().and_then(|()| new_in.map_or(Ok(()), |folder| folder.sync())))
    }

    /// Forgets the oldest files, as far as they hold nothing past `index`, and returns their names in order.
    pub fn release(&mut self, index: u64) -> Vec<String> {
        let older = self.files.iter().take(self.files.len().saturating_sub(1));
        let covered = older.take_while(|(_, last_index)| *last_index <= index).count();
        self.files.drain(..covered).map(|(number, _)| numbered(KIND, number)).collect()
    }
}

/// Replays a file's intact frames. Returns where they end, and their highest index if there is a frame.
fn scan(frames: &Frames, bytes: &[u8], replay: &mut impl FnMut(Frame)) -> io::Result<(usize, Option<u64>)> {
    let (mut end, mut last_index) = (0, None);
    let mut read = || -> io::Result<()> {
        end = frames.check_header(bytes)?;
        while end < bytes.len() {
            let (frame, size) = frames.take::<Frame>(&bytes[end..], end as u64)?;
            (end, last_index) = (end + size, last_index.max(Some(frame.last_index())));
            replay(frame);
        }
        Ok(())
    };
    match read() {
        Err(error) if !is_lost(&error) => Err(error),
        _ => Ok((end, last_index)),
    }
}
