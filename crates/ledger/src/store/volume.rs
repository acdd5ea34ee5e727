//! One closed volume of locked history: a file that is written once.
//!
//! After the header come blocks of records, sorted by tenant and slot, then an index with each block's first
//! key and offset, and last the index's offset as a little-endian `u64`. So reading one chain costs the index
//! and that chain's blocks, however many other chains there are.

use std::{io, ops::RangeInclusive};

use keelbox_chain::{Record, Slot, TenantId};
use keelbox_machine::Open;

use super::folder::{Folder, number_in, numbered, read_range};
use crate::{
    protocol::Tier,
    state::{Runs, VolumeId},
};

/// A block closes once its records have this many bytes.
const BLOCK_BYTES: usize = 32 << 10;
const TRAILER_BYTES: u64 = 8;

type Key = (TenantId, Slot);
type Index = Vec<(Key, u64)>;

fn kind(tier: Tier) -> &'static str {
    match tier {
        Tier::Anchors => "anchors",
        Tier::Fences => "fences",
    }
}

pub(super) fn name((tier, number): VolumeId) -> String {
    numbered(kind(tier), number)
}

pub(super) fn id_in(name: &str) -> Option<VolumeId> {
    Tier::BOTH.into_iter().find_map(|tier| Some((tier, number_in(name, kind(tier))?)))
}

fn key(record: &Record) -> Key {
    (record.tenant(), record.slot())
}

pub(super) fn encode(folder: &Folder, id: VolumeId, runs: &Runs) -> Vec<u8> {
    let mut runs: Vec<_> = runs.iter().collect();
    runs.sort_by_cached_key(|run| run[0].tenant());
    let frames = folder.frames(&name(id));
    let (mut file, mut index) = (frames.header(), Index::new());
    // Lengths, checks and the index add a few bytes in a hundred.
    file.reserve(runs.iter().map(|run| run.len() * run[0].bytes().len()).sum::<usize>() / 16 * 17);
    let mut records = runs.into_iter().flatten().peekable();
    while let Some(first) = records.peek() {
        index.push((key(first), file.len() as u64));
        let (mut block, mut bytes) = (Vec::new(), 0);
        while let Some(record) = records.next_if(|_| bytes < BLOCK_BYTES) {
            bytes += record.bytes().len();
            block.push(record);
        }
        frames.push(&mut file, 0, &block);
    }
    let index_offset = file.len() as u64;
    frames.push(&mut file, 0, &index);
    file.extend(index_offset.to_le_bytes());
    file
}

/// Checks every byte of a whole file.
pub(super) fn verify(folder: &Folder, id: VolumeId, file: &[u8]) -> io::Result<()> {
    let frames = folder.frames(&name(id));
    let (mut end, mut last) = (frames.check_header(file)?, 0);
    while let Some(size) = frames.intact(&file[end..], end as u64) {
        (last, end) = (end as u64, end + size);
    }
    if file[end..] == last.to_le_bytes() && last > 0 { Ok(()) } else { Err(damaged(id)) }
}

fn damaged(id: VolumeId) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{} is damaged", name(id)))
}

/// Which of a chain's records to read.
#[derive(Clone)]
pub(crate) enum Wanted {
    /// The first so many among these slots.
    First(RangeInclusive<Slot>, usize),
    /// The last one up to this slot.
    Last(Slot),
}

impl Wanted {
    /// Picks from one chain's records, which are in the order of their slots.
    pub fn pick(&self, run: &[Record]) -> Vec<Record> {
        let up_to = |last: Slot| &run[..run.partition_point(|record| record.slot() <= last)];
        match self {
            Self::First(slots, most) => {
                let run = up_to(*slots.end());
                let start = run.partition_point(|record| record.slot() < *slots.start());
                run[start..].iter().take(*most).cloned().collect()
            }
            Self::Last(slot) => up_to(*slot).last().cloned().into_iter().collect(),
        }
    }
}

pub(super) fn read(
    folder: &Folder,
    id: VolumeId,
    tenant: TenantId,
    wanted: &Wanted,
) -> io::Result<Vec<Record>> {
    let (frames, file) = (folder.frames(&name(id)), folder.open(&name(id), Open::Existing)?);
    let end = file.size()?.checked_sub(TRAILER_BYTES).ok_or_else(|| damaged(id))?;
    let mut trailer = [0; TRAILER_BYTES as usize];
    file.read_at(&mut trailer, end)?;
    let index_offset = u64::from_le_bytes(trailer);
    // A file that was cut short may end in bytes that point at some other frame.
    if frames.intact_in(&*file, index_offset)?.is_none_or(|size| index_offset + size != end) {
        return Err(damaged(id));
    }
    let (index, _) = frames.take::<Index>(&read_range(&*file, index_offset, end)?, index_offset)?;
    frames.check_header(&read_range(&*file, 0, index.first().ok_or_else(|| damaged(id))?.1)?)?;

    let (from, to, most) = match wanted {
        Wanted::First(slots, most) => (*slots.start(), *slots.end(), *most),
        Wanted::Last(slot) => (*slot, *slot, 1),
    };
    let blocks_up_to = |slot| index.partition_point(|(first, _)| *first <= (tenant, slot));
    let mut found = Vec::new();
    for block in blocks_up_to(from).saturating_sub(1)..blocks_up_to(to) {
        let (start, end) = (index[block].1, index.get(block + 1).map_or(index_offset, |next| next.1));
        let (mut records, _) = frames.take::<Vec<Record>>(&read_range(&*file, start, end)?, start)?;
        records.retain(|record| record.tenant() == tenant);
        found.extend(wanted.pick(&records));
        if found.len() >= most {
            break;
        }
    }
    found.truncate(most);
    Ok(found)
}
