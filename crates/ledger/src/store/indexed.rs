//! The layout of a file of locked history, which is written once.
//!
//! After the header come blocks of records, sorted by tenant and slot, then an index with each block's first
//! key and offset, and last the index's offset as a little-endian `u64`. So reading one chain costs the index
//! and that chain's blocks, however many other chains there are.

use std::{io, ops::RangeInclusive};

use keelbox_chain::{Slot, TenantId};
use keelbox_machine::Open;
use serde::{Serialize, de::DeserializeOwned};

use super::{
    folder::{Folder, read_range},
    frames::Frames,
};

/// A block closes once its records have this many bytes.
pub(super) const BLOCK_BYTES: usize = 32 << 10;
const TRAILER_BYTES: u64 = 8;

pub(super) type Key = (TenantId, Slot);
type Index = Vec<(Key, u64)>;

pub(super) struct Builder {
    frames: Frames,
    file: Vec<u8>,
    index: Index,
}

impl Builder {
    /// For about so many `bytes` of records.
    pub fn new(frames: Frames, bytes: usize) -> Self {
        let mut file = frames.header();
        // Lengths, checks and the index add a few bytes in a hundred.
        file.reserve(bytes / 16 * 17);
        Self { frames, file, index: Index::new() }
    }

    pub fn push(&mut self, first: Key, block: &impl Serialize) {
        self.index.push((first, self.file.len() as u64));
        self.frames.push(&mut self.file, 0, block);
    }

    pub fn finish(mut self) -> Vec<u8> {
        let index_offset = self.file.len() as u64;
        self.frames.push(&mut self.file, 0, &self.index);
        self.file.extend(index_offset.to_le_bytes());
        self.file
    }
}

/// Checks every byte of a whole file.
pub(super) fn verify(folder: &Folder, name: &str, file: &[u8]) -> io::Result<()> {
    let frames = folder.frames(name);
    let (mut end, mut last) = (frames.check_header(file)?, 0);
    while let Some(size) = frames.intact(&file[end..], end as u64) {
        (last, end) = (end as u64, end + size);
    }
    if file[end..] == last.to_le_bytes() && last > 0 { Ok(()) } else { Err(damaged(name)) }
}

fn damaged(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{name} is damaged"))
}

/// Reads, one by one, the blocks that can have these keys or the last key before them.
pub(super) fn blocks<Block: DeserializeOwned>(
    folder: &Folder,
    (name, frames): (&str, Frames),
    keys: RangeInclusive<Key>,
) -> io::Result<impl Iterator<Item = io::Result<Block>> + use<Block>> {
    let file = folder.open(name, Open::Existing)?;
    let end = file.size()?.checked_sub(TRAILER_BYTES).ok_or_else(|| damaged(name))?;
    let mut trailer = [0; TRAILER_BYTES as usize];
    file.read_at(&mut trailer, end)?;
    let index_offset = u64::from_le_bytes(trailer);
    // A file that was cut short may end in bytes that point at some other frame.
    if frames.intact_in(&*file, index_offset)?.is_none_or(|size| index_offset + size != end) {
        return Err(damaged(name));
    }
    let (index, _) = frames.take::<Index>(&read_range(&*file, index_offset, end)?, index_offset)?;
    frames.check_header(&read_range(&*file, 0, index.first().ok_or_else(|| damaged(name))?.1)?)?;

    let blocks_up_to = |key: &Key| index.partition_point(|(first, _)| first <= key);
    let wanted = blocks_up_to(keys.start()).saturating_sub(1)..blocks_up_to(keys.end());
    Ok(wanted.map(move |block| {
        let (start, end) = (index[block].1, index.get(block + 1).map_or(index_offset, |next| next.1));
        Ok(frames.take(&read_range(&*file, start, end)?, start)?.0)
    }))
}
