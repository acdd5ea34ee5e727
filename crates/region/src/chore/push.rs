//! Moving a slice of a sorted run into the level below.
//!
//! Each run is gone round in key order, so the slice is the part of it that has gathered entries for longest, and each
//! rewritten leaf below takes as many as it can. No key's newest entry changes, so no total does.

use super::draft::{Draft, Edits};
use crate::{
    Error,
    format::entry::Key,
    tree::cursor::{Cursor, Finger, is_below},
};

/// The next level under a run that has entries, or else the base tree.
pub fn level_below(draft: &Draft, level: usize) -> usize {
    draft.tree.levels[..level].iter().rposition(|it| it.root.is_some()).unwrap_or(0)
}

/// Blocking. Moves entries from `from` on and before `to`. Returns the first that is left, if the budget ran out.
pub fn step(
    draft: &mut Draft,
    level: usize,
    from: &[u8],
    to: Option<&[u8]>,
    budget_bytes: u64,
) -> Result<Option<Key>, Error> {
    let target = level_below(draft, level);
    let mut source = Cursor::seek(&mut draft.reader, draft.tree.levels[level].root, from)?;
    let mut finger = Finger::new(draft.tree.levels[target].root);
    let (mut taken, mut given) = (Edits::default(), Edits::default());
    let (mut spent_bytes, mut last_leaf, mut stopped) = (0, None, None);
    while source.key().is_some_and(|key| is_below(key, to)) {
        let entry = source.entry(&mut draft.reader)?;
        let leaf = finger.leaf(&mut draft.reader, entry.key)?.place;
        let is_new_leaf = std::mem::replace(&mut last_leaf, leaf) != leaf;
        // Stopping within a leaf would have it written twice.
        if spent_bytes >= budget_bytes * if is_new_leaf { 1 } else { 2 } {
            stopped = Some(Key::from_slice(entry.key));
            break;
        }
        spent_bytes += entry.raw.len() as u64 + leaf.filter(|_| is_new_leaf).map_or(0, |it| it.frame_bytes());
        taken.remove(entry.key);
        if entry.is_deletion() && target == 0 {
            given.remove(entry.key);
        } else {
            given.put(entry);
        }
        source.advance();
    }
    draft.edit(level, taken)?;
    draft.edit(target, given)?;
    Ok(stopped)
}
