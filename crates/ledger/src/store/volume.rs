//! One closed volume of locked history: a file that is written once.
//!
//! After the header come blocks of records, sorted by tenant and slot, then an index with each block's first
//! key and offset, and last the index's offset as a little-endian `u64`. So reading one chain costs the index
//! and that chain's blocks, however many other chains there are.

use std::{io, iter, ops::RangeInclusive};

use keelbox_chain::{Record, Slot, TenantId};
use keelbox_machine::{Open, prefetch};

use super::folder::{Folder, number_in, numbered, read_range};
use crate::{
    protocol::Tier,
    state::{Packed, Runs, VolumeId},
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

/// The file, a block at a time, so that it is never in memory whole.
pub(super) fn encode<'a>(
    folder: &Folder,
    id: VolumeId,
    runs: &'a Runs,
) -> impl Iterator<Item = Vec<u8>> + use<'a> {
    let mut runs: Vec<_> = runs.iter().collect();
    runs.sort_unstable_by_key(|(tenant, _)| tenant);
    let mut records =
        runs.into_iter().flat_map(|(tenant, run)| run.iter().map(|it| (*tenant, it))).peekable();
    let frames = folder.frames(&name(id));
    let (header, mut index) = (frames.header(), Some(Index::new()));
    let mut offset = header.len() as u64;
    let rest = iter::from_fn(move || {
        // Lengths and checks add a few bytes in a hundred.
        let mut piece = Vec::with_capacity(BLOCK_BYTES / 16 * 17);
        let Some((tenant, first)) = records.peek() else {
            frames.push(&mut piece, offset, &index.take()?);
            piece.extend(offset.to_le_bytes());
            return Some(piece);
        };
        index.as_mut()?.push(((*tenant, first.slot()), offset));
        let (mut block, mut bytes) = (Vec::new(), 0);
        while let Some((_, record)) = records.next_if(|_| bytes < BLOCK_BYTES) {
            bytes += record.bytes().len();
            block.push(record);
        }
        prefetch(&block, |record| record.bytes().iter().step_by(64).map(|&byte| u64::from(byte)).sum());
        frames.push(&mut piece, offset, &block);
        offset += piece.len() as u64;
        Some(piece)
    });
    iter::once(header).chain(rest)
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
    pub fn pick(&self, run: &[Packed]) -> Vec<Record> {
        let up_to = |last: Slot| &run[..run.partition_point(|record| record.slot() <= last)];
        match self {
            Self::First(slots, most) => {
                let run = up_to(*slots.end());
                let start = run.partition_point(|record| record.slot() < *slots.start());
                run[start..].iter().take(*most).map(Packed::unpack).collect()
            }
            Self::Last(slot) => up_to(*slot).last().map(Packed::unpack).into_iter().collect(),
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
    let index = read_range(&*file, index_offset, end)?;
    // A file that was cut short may end in bytes that point at some other frame.
    if frames.intact(&index, index_offset) != Some(index.len()) {
        return Err(damaged(id));
    }
    let (index, _) = frames.take::<Index>(&index, index_offset)?;
    frames.check_header(&read_range(&*file, 0, index.first().ok_or_else(|| damaged(id))?.1)?)?;

    let (from, to, most) = match wanted {
        Wanted::First(slots, most) => (*slots.start(), *slots.end(), *most),
        Wanted::Last(slot) => (*slot, *slot, 1),
    };
    let blocks_up_to = |slot| index.partition_point(|(first, _)| *first <= (tenant, slot));
    let mut found = Vec::new();
    for block in blocks_up_to(from).saturating_sub(1)..blocks_up_to(to) {
        let (start, end) = (index[block].1, index.get(block + 1).map_or(index_offset, |next| next.1));
        let (records, _) = frames.take::<Vec<Record>>(&read_range(&*file, start, end)?, start)?;
        let own: Vec<_> =
            records.iter().filter(|record| record.tenant() == tenant).map(Packed::from).collect();
        found.extend(wanted.pick(&own));
        if found.len() >= most {
            break;
        }
    }
    found.truncate(most);
    Ok(found)
}
