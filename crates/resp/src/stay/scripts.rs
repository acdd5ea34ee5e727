//! The scripts that may not be stored, such as read-only clients'. A client loads one again when it is told `NOSCRIPT`.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use keelbox_enclave::Share;
use keelbox_script::Sha;
use parking_lot::Mutex;

use crate::parser::Limits;

const MAX_SCRIPTS: usize = 256;
const MAX_BYTES: usize = Limits::AFTER_AUTH.argument_bytes;
/// What is kept for a script besides its text.
const ENTRY_BYTES: usize = 256;

/// Those of all of a host's tenants, by number. The oldest go when they pass its limit.
pub struct Texts {
    by_number: BTreeMap<u64, Bytes>,
    last_number: u64,
    bytes: usize,
    limit_bytes: usize,
}

impl Texts {
    pub fn new(limit_bytes: usize) -> Self {
        Self { by_number: BTreeMap::new(), last_number: 0, bytes: 0, limit_bytes }
    }

    fn add(&mut self, text: Bytes) -> u64 {
        self.bytes += ENTRY_BYTES + text.len();
        while self.bytes > self.limit_bytes
            && let Some(&oldest) = self.by_number.keys().next()
        {
            self.remove(oldest);
        }
        self.last_number += 1;
        self.by_number.insert(self.last_number, text);
        self.last_number
    }

    fn remove(&mut self, number: u64) {
        self.bytes -= self.by_number.remove(&number).map_or(0, |text| ENTRY_BYTES + text.len());
    }
}

struct Kept {
    sha: Sha,
    number: u64,
    bytes: usize,
    flushes: u64,
}

/// One tenant's.
pub struct Unstored {
    /// Oldest first.
    kept: Mutex<VecDeque<Kept>>,
    texts: Arc<Mutex<Texts>>,
}

impl Unstored {
    pub fn new(texts: Arc<Mutex<Texts>>) -> Self {
        Self { kept: Mutex::default(), texts }
    }

    /// With the count of flushes at which it was kept.
    pub fn get(&self, sha: Sha) -> Option<(Bytes, u64)> {
        let Kept { number, flushes, .. } = *self.kept.lock().iter().find(|it| it.sha == sha)?;
        Some((self.texts.lock().by_number.get(&number)?.clone(), flushes))
    }

    pub fn keep(&self, sha: Sha, text: &[u8], flushes: u64, share: &Share) {
        if self.get(sha).is_some() {
            return self
                .kept
                .lock()
                .iter_mut()
                .filter(|it| it.sha == sha)
                .for_each(|it| it.flushes = flushes);
        }
        // The host's limit makes the room.
        let mut charge = share.empty_charge();
        charge.force(ENTRY_BYTES + text.len());
        // A copy, since a word can hold its connection's whole buffer.
        let copy = charge.attach(Bytes::copy_from_slice(text));
        let (kept, texts) = (&mut *self.kept.lock(), &mut *self.texts.lock());
        kept.retain(|it| texts.by_number.contains_key(&it.number));
        kept.push_back(Kept { sha, number: texts.add(copy), bytes: text.len(), flushes });
        while kept.len() > MAX_SCRIPTS || kept.iter().map(|it| it.bytes).sum::<usize>() > MAX_BYTES {
            kept.pop_front().into_iter().for_each(|oldest| texts.remove(oldest.number));
        }
    }

    pub fn clear(&self) {
        self.kept.lock().drain(..).for_each(|it| self.texts.lock().remove(it.number));
    }
}

impl Drop for Unstored {
    fn drop(&mut self) {
        self.clear();
    }
}
