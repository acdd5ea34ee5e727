//! Finding what is live in the doomed segments, by going through the levels. So cleaning never depends on a dead
//! block, and needs no pointers back from values to keys. Values are moved by a [haul](super::haul).

use super::{
    draft::{Draft, Edits},
    fold::{Fold, READS_PER_WRITE},
    shared::Survey,
};
use crate::{
    Error,
    format::{entry::Key, frame::Place},
    tree::cursor::{Merged, Nodes},
};

/// Blocking. Shows the survey the pointers of keys from `from` on. Returns the key to go on from, unless that was all.
pub fn survey(
    draft: &mut Draft,
    survey: &mut Survey,
    from: &[u8],
    budget_bytes: u64,
) -> Result<Option<Key>, Error> {
    let mut merged = Merged::seek(&mut draft.reader, draft.tree.roots(), from)?;
    while let Some(pointer) = merged.next(&mut draft.reader, None, |entry, _| Ok(entry.pointer()))? {
        if let Some(place) = pointer {
            survey.note(&place, draft.reader.segments.get(&place)?.written(), draft.least_shared_bytes);
        }
        if draft.reader.bytes / READS_PER_WRITE >= budget_bytes {
            break;
        }
    }
    Ok(merged.key().map(Key::from_slice))
}

/// Blocking. Moves one level's nodes from `from` on, and reads no other leaves. Returns as [`survey`] does.
pub fn nodes(
    draft: &mut Draft,
    fold: &Fold,
    level: usize,
    from: &[u8],
    budget_bytes: u64,
) -> Result<Option<Key>, Error> {
    let Some(root) = draft.tree.levels[level].root else { return Ok(None) };
    let mut search = Search { draft, fold, from, budget_bytes, spent_bytes: 0, edits: Edits::default() };
    let is_leaf = search.draft.reader.node(&root)?.is_leaf();
    let stopped = search.visit(&root, is_leaf, &[])?;
    search.draft.edit(level, search.edits)?;
    Ok(stopped)
}

struct Search<'a> {
    draft: &'a mut Draft,
    fold: &'a Fold,
    from: &'a [u8],
    budget_bytes: u64,
    spent_bytes: u64,
    edits: Edits,
}

impl Search<'_> {
    /// `least` leads to the node.
    fn visit(&mut self, place: &Place, is_leaf: bool, least: &[u8]) -> Result<Option<Key>, Error> {
        if least > self.from
            && self.spent_bytes + self.draft.reader.bytes / READS_PER_WRITE >= self.budget_bytes
        {
            return Ok(Some(Key::from_slice(least)));
        }
        if self.fold.doomed.contains_key(&place.segment) {
            self.edits.rewrite(least.max(self.from));
            self.spent_bytes += place.frame_bytes();
        }
        if !is_leaf {
            let node = self.draft.reader.node(place)?;
            for index in node.route(self.from)..node.count() {
                let stopped = self.visit(&node.child(index), node.height == 1, node.entry(index).key)?;
                if stopped.is_some() {
                    return Ok(stopped);
                }
            }
        }
        Ok(None)
    }
}
