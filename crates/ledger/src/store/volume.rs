//! One closed volume of locked history: an [indexed](super::indexed) file whose blocks are lists of records.

use std::{io, ops::RangeInclusive};

use keelbox_chain::{Record, Slot, TenantId};

use super::{
    folder::{Folder, number_in, numbered},
    indexed::{self, BLOCK_BYTES, Builder, Key},
};
use crate::{
    protocol::Tier,
    state::{Runs, VolumeId},
};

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
    let bytes = runs.iter().map(|run| run.len() * run[0].bytes().len()).sum();
    let mut file = Builder::new(folder.frames(&name(id)), bytes);
    let mut records = runs.into_iter().flatten().peekable();
    while records.peek().is_some() {
        let (mut block, mut bytes) = (Vec::new(), 0);
        while let Some(record) = records.next_if(|_| bytes < BLOCK_BYTES) {
            bytes += record.bytes().len();
            block.push(record);
        }
        file.push(key(block[0]), &block);
    }
    file.finish()
}

/// Checks every byte of a whole file.
pub(super) fn verify(folder: &Folder, id: VolumeId, file: &[u8]) -> io::Result<()> {
    indexed::verify(folder, &name(id), file)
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
    let (from, to, most) = match wanted {
        Wanted::First(slots, most) => (*slots.start(), *slots.end(), *most),
        Wanted::Last(slot) => (*slot, *slot, 1),
    };
    let (name, mut found) = (name(id), Vec::new());
    for block in indexed::blocks(folder, (&name, folder.frames(&name)), (tenant, from)..=(tenant, to))? {
        let mut records: Vec<Record> = block?;
        records.retain(|record| record.tenant() == tenant);
        found.extend(wanted.pick(&records));
        if found.len() >= most {
            break;
        }
    }
    found.truncate(most);
    Ok(found)
}
