//! The files that a witness writes its frames and notes to.
//!
//! Linux lets a sync of a file end only when all of its pages are down, and writes a page again only after the write
//! before has ended. So syncs that share a file queue, however many the disk could do at once. Each append under way
//! therefore has a **lane** to itself: a file for each of the two laps, and a [`Note`]. A start reads all lanes as one.

use std::{io, mem, sync::Arc};

use keelbox_machine::{Open, Overlap};
use parking_lot::Mutex;
use serde::Serialize;

use super::{
    extent::Note,
    folder::{Folder, number_in, numbered},
    frames::Frames,
    trail::Trail,
};

const KIND: &str = "witnessed";
const NOTES: [&str; Overlap::MAX_APPENDS] = ["synced", "synced-1", "synced-2", "synced-3", "synced-4"];

/// All its calls block.
pub(super) struct Lanes {
    folder: Folder,
    /// Each has the number of a frame that is durable with all before it.
    notes: [Arc<Note<u64>>; NOTES.len()],
    /// Only the one append that is writing takes this.
    files: Mutex<Files>,
    /// The zeros that are written past the end of a file that grows.
    ahead_bytes: u64,
}

struct Files {
    /// For each lane, the file of this lap and that of the other.
    pairs: [[LapFile; 2]; NOTES.len()],
    /// Those of earlier starts, and the trail that must have their anchors first.
    old: Vec<String>,
    trail: Option<Arc<Trail>>,
    may_write: bool,
}

struct LapFile {
    name: String,
    frames: Frames,
    size: u64,
    /// Where its next frame goes.
    offset: u64,
}

/// The names of the files that hold frames.
pub(super) fn files_among(names: &[String]) -> impl Iterator<Item = &String> {
    names.iter().filter(|name| number_in(name, KIND).is_some())
}

impl Lanes {
    /// `names` are the folder's files. Changes none.
    pub fn new(folder: &Folder, names: &[String], ahead_bytes: u64, trail: Arc<Trail>) -> Self {
        let first = names.iter().filter_map(|name| number_in(name, KIND)).max().map_or(0, |last| last + 1);
        let file = |place: usize| {
            let name = numbered(KIND, first + place as u64);
            LapFile { frames: folder.frames(&name), name, size: 0, offset: 0 }
        };
        let files = Files {
            pairs: std::array::from_fn(|lane| [2 * lane, 2 * lane + 1].map(file)),
            old: files_among(names).cloned().collect(),
            trail: Some(trail),
            may_write: true,
        };
        let notes = NOTES.map(|name| Note::new(folder, name));
        Self { folder: folder.clone(), notes, files: Mutex::new(files), ahead_bytes }
    }

    /// The highest note.
    pub fn noted(&self) -> io::Result<u64> {
        self.notes.iter().try_fold(0, |highest, note| Ok(note.read()?.max(highest)))
    }

    /// Durably notes that the frame `number` and all before it are durable.
    pub fn note(&self, lane: usize, number: u64) -> io::Result<()> {
        self.notes[lane].raise(number)
    }

    pub fn forbid_writes(&self) {
        self.files.lock().may_write = false;
    }

    /// Writes one frame of about `frame_bytes`, and returns the sync that makes it durable.
    pub fn write<Frame: Serialize>(
        &self,
        lane: usize,
        frame: &Frame,
        frame_bytes: usize,
        begins_lap: bool,
    ) -> io::Result<impl FnOnce() -> io::Result<()> + use<Frame>> {
        let (folder, mut files) = (&self.folder, self.files.lock());
        if !files.may_write {
            return Err(io::Error::other("the disk could not be marked as lost"));
        }
        // Only a start's first frame has their rows, so they stay if that fails.
        let old = mem::take(&mut files.old);
        if let Some(trail) = &files.trail {
            trail.write()?;
            files.trail = None;
        }
        for pair in files.pairs.iter_mut().filter(|_| begins_lap) {
            pair.reverse();
            pair[0].offset = 0;
        }
        let LapFile { name, frames, size, offset } = &mut files.pairs[lane][0];
        let (is_new, start) = (*size == 0, *offset);
        let mut bytes = if start == 0 { frames.header() } else { Vec::new() };
        bytes.reserve(frame_bytes + 128);
        frames.push(&mut bytes, start, frame);
        *offset += bytes.len() as u64;
        if offset > size {
            *size = *offset + self.ahead_bytes;
            bytes.resize((*size - start) as usize, 0);
        }
        let file = folder.open(name, if is_new { Open::New } else { Open::Existing })?;
        // Otherwise every try at a start on a full disk would leave a file behind.
        file.write_at(&bytes, start).inspect_err(|_| drop(is_new.then(|| folder.remove(name))))?;
        let new_in = is_new.then(|| folder.clone());
        Ok(move || {
            file.sync()?;
            let Some(folder) = new_in else { return Ok(()) };
            folder.sync()?;
            old.iter().try_for_each(|name| folder.remove(name))
        })
    }
}
