//! Moving the values of a range of keys out of the doomed segments.
//!
//! Key order is no order on the disk. So a **haul** first gathers the range's entries, then copies their values in the order
//! in which they lie, and then folds the entries with their new pointers. Only that last part changes the draft, and a
//! chore may end at any step: copies that nothing points at yet are merely dead.

use std::{
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use super::{
    draft::Draft,
    fold::{Fold, READS_PER_WRITE, Route},
    reader::{self, address},
};
use crate::{
    Error,
    format::{
        entry::{self, Entry, Key, POINTER_BYTES},
        frame::Place,
    },
    store::Shared,
    tree::cursor::Merged,
};

/// A host's hauls may together hold this share of the memory for unfolded commits, and one of them half of that.
const HOST_SHARE: u64 = 16;

/// What a step of the sweep goes by.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub fold: &'a Fold,
    pub route: Route,
    /// The runs' entries go along, since the leaves that they are bound for are being rewritten anyway.
    pub takes_runs: bool,
    pub budget_bytes: u64,
    /// What a haul that begins now may write.
    pub room_bytes: u64,
}

/// A haul's part of its host's [`Shared::hauled_bytes`].
struct Charge {
    store: Arc<Shared>,
    bytes: u64,
}

impl Charge {
    fn raise_to(&mut self, bytes: u64) {
        self.store.hauled_bytes.fetch_add(bytes - mem::replace(&mut self.bytes, bytes), Relaxed);
    }

    /// What it may grow to.
    fn limit_bytes(&self) -> u64 {
        let host_bytes = self.store.config.unfolded_bytes / HOST_SHARE;
        (self.bytes + host_bytes.saturating_sub(self.store.hauled_bytes.load(Relaxed))).min(host_bytes / 2)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.store.hauled_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

pub struct Haul {
    charge: Charge,
    room_bytes: u64,
    /// In key order.
    entries: Vec<u8>,
    /// Where those begin whose values have yet to be copied. Once all are gathered, the next is the last.
    uncopied: Vec<u32>,
    value_bytes: u64,
    node_bytes: u64,
    /// The first key that has not been gathered, unless that was all.
    next: Option<Key>,
    is_gathered: bool,
    /// Where the first entry begins that has not been folded.
    folded: usize,
}

/// Blocking. Works on the values of keys from `from` on. Returns the first key that may still have one to move, if any.
pub fn step(draft: &mut Draft, terms: Terms<'_>, from: &[u8]) -> Result<Option<Key>, Error> {
    // A chore that hurries may be ended at any step, so it copies nothing ahead of that step.
    let (is_pressed, is_new) = (draft.output.is_pressed(), draft.haul.is_none());
    let mut haul = draft.haul.take().unwrap_or_else(|| Haul::new(draft, terms.room_bytes, from));
    // Nor does one for which the host's other hauls have left no memory.
    if is_pressed || is_new && haul.charge.limit_bytes() < terms.budget_bytes {
        haul.room_bytes = 0;
    }
    if !haul.is_gathered {
        haul.gather(draft, terms)?;
        if is_new && haul.is_gathered && haul.room_bytes.min(haul.cost_bytes()) <= terms.budget_bytes {
            haul.copy(draft, u64::MAX)?;
            haul.fold(draft, terms, u64::MAX)?;
        }
    } else if !haul.uncopied.is_empty() && !is_pressed {
        haul.copy(draft, terms.budget_bytes)?;
    } else {
        // A fold moves the values that it meets, one by one.
        haul.uncopied.clear();
        haul.fold(draft, terms, terms.budget_bytes)?;
    }
    let Some((_, first)) = entry::entries(&haul.entries[haul.folded..]).next() else { return Ok(haul.next) };
    let key = Key::from_slice(first.key);
    draft.haul = Some(haul);
    Ok(Some(key))
}

impl Haul {
    fn new(draft: &Draft, room_bytes: u64, from: &[u8]) -> Self {
        Self {
            charge: Charge { store: draft.output.store().clone(), bytes: 0 },
            room_bytes,
            entries: Vec::new(),
            uncopied: Vec::new(),
            value_bytes: 0,
            node_bytes: 0,
            next: Some(Key::from_slice(from)),
            is_gathered: false,
            folded: 0,
        }
    }

    fn memory_bytes(&self) -> u64 {
        (self.entries.len() + size_of_val(&self.uncopied[..])) as u64
    }

    /// About what it writes, or the same in reads. A leaf with something to move may be rewritten.
    fn cost_bytes(&self) -> u64 {
        let rewritten_bytes = self.node_bytes.min(16 * self.entries.len() as u64);
        self.value_bytes + (self.node_bytes / READS_PER_WRITE).max(rewritten_bytes)
    }

    fn gather(&mut self, draft: &mut Draft, terms: Terms<'_>) -> Result<(), Error> {
        let from = self.next.take().expect("there are keys left to gather");
        let (room_bytes, mut leaves) = (self.room_bytes.max(terms.budget_bytes), Vec::new());
        let ahead_bytes = u128::from(room_bytes.min(READS_PER_WRITE * terms.budget_bytes));
        for level in draft.tree.levels {
            let share =
                ahead_bytes * u128::from(level.node_bytes) / u128::from(draft.tree.node_bytes().max(1));
            draft.reader.list_leaves(level.root, &from, share as u64, &mut leaves)?;
        }
        draft.reader.read_ahead(leaves)?;
        let (mut merged, earlier_bytes) =
            (Merged::seek(&mut draft.reader, draft.tree.roots(), &from)?, self.node_bytes);
        let limit_bytes = self.charge.limit_bytes().max(terms.budget_bytes);
        loop {
            let goes_along = terms.takes_runs && merged.is_in_a_run();
            let note = |entry: Entry<'_>, _| {
                let doomed = entry.pointer().filter(|place| terms.fold.doomed.contains_key(&place.segment));
                if let Some(place) = doomed {
                    self.uncopied.push(self.entries.len() as u32);
                    self.value_bytes += place.frame_bytes();
                }
                if doomed.is_some() || goes_along {
                    self.entries.extend_from_slice(entry.raw);
                }
                Ok(())
            };
            merged.next(&mut draft.reader, None, note)?;
            self.node_bytes = earlier_bytes + draft.reader.bytes;
            self.is_gathered = self.cost_bytes() >= room_bytes
                || self.memory_bytes() >= limit_bytes
                || merged.key().is_none();
            if self.is_gathered || draft.reader.bytes / READS_PER_WRITE >= terms.budget_bytes {
                break;
            }
        }
        self.next = merged.key().map(Key::from_slice);
        self.charge.raise_to(self.memory_bytes());
        if self.is_gathered {
            // Leaves past its end would be held, uncounted, for as long as it copies.
            draft.reader.read_ahead(Vec::new())?;
            let mut uncopied = mem::take(&mut self.uncopied);
            uncopied.sort_by_cached_key(|&at| std::cmp::Reverse(address(&self.pointer(at))));
            self.uncopied = uncopied;
        }
        Ok(())
    }

    fn pointer(&self, at: u32) -> Place {
        Entry::at(&self.entries, at).pointer().expect("it has a value to copy")
    }

    fn copy(&mut self, draft: &mut Draft, budget_bytes: u64) -> Result<(), Error> {
        let mut spent_bytes = 0;
        while !self.uncopied.is_empty() && spent_bytes < budget_bytes {
            let mut left_bytes = budget_bytes - spent_bytes;
            let fits = |place: &Place| {
                let rest_bytes = left_bytes.saturating_sub(place.frame_bytes());
                mem::replace(&mut left_bytes, rest_bytes) > 0
            };
            let piece =
                reader::first_piece(self.uncopied.iter().rev().map(|&at| self.pointer(at)).take_while(fits));
            let (first, last, before) = (piece[0], piece[piece.len() - 1], draft.output.bytes);
            for (from, body) in piece.iter().zip(draft.reader.segments.get(&first)?.read_together(&piece)) {
                let at = self.uncopied.pop().expect("it is of the piece");
                let entry_bytes = Entry::at(&self.entries, at).raw.len();
                let pointer = entry::encode_pointer(&draft.move_value(from, body)?);
                self.entries[at as usize + entry_bytes - POINTER_BYTES..][..POINTER_BYTES]
                    .copy_from_slice(&pointer);
            }
            // A value that has been copied for another key costs only its pointer.
            let passed_bytes = u64::from(last.offset - first.offset) / READS_PER_WRITE;
            spent_bytes += (draft.output.bytes - before).max(passed_bytes).max(POINTER_BYTES as u64);
        }
        Ok(())
    }

    fn fold(&mut self, draft: &mut Draft, terms: Terms<'_>, budget_bytes: u64) -> Result<(), Error> {
        let entries = entry::entries(&self.entries[self.folded..]).map(|(_, entry)| entry);
        let count = terms.fold.step(draft, entries.clone(), terms.route, budget_bytes)?;
        self.folded += entries.take(count).map(|entry| entry.raw.len()).sum::<usize>();
        Ok(())
    }
}
