//! The scripts that a tenant has loaded. They are stored, since a connection outlasts its owner, and libraries take a script for
//! loaded for as long as their connection lasts.
//!
//! ```text
//! an origin, a SHA-1  the text
//! an origin, a slot   the SHA-1 of the script that has it
//! an origin           the next slot, whose script gives way unless it is in use
//! 2                   how many times they have been flushed, from level 9
//! ```

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use keelbox_enclave::{Blob, Space::Scripts};
use keelbox_script::Sha;
use parking_lot::Mutex;

use super::{
    Keyspace, Result,
    collection::{numbers, unpack},
};

/// What a script takes of the quota besides its text.
pub const SCRIPT_BYTES: u64 = 64;

/// The key of the count of flushes. It follows all the scripts.
const FLUSHES: &[u8] = &[2];
/// What the first flush adds to the quota.
pub(super) const FLUSHES_BYTES: i64 = (FLUSHES.len() + size_of::<u64>()) as i64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Loaded = 0,
    /// Some programs build a new text for every `EVAL`.
    Evaluated = 1,
}

#[derive(Clone)]
pub struct Script {
    pub origin: Origin,
    pub sha: Sha,
    pub text: Bytes,
    /// It takes the place of none of these.
    pub in_use: ScriptsInUse,
}

/// The stored scripts from `EVAL` that were last used at this owner, newest first. Cheap to clone.
#[derive(Clone, Default)]
pub struct ScriptsInUse(Arc<Mutex<VecDeque<Sha>>>);

impl ScriptsInUse {
    pub fn note(&self, sha: Sha) {
        let shas = &mut *self.0.lock();
        if let Some(place) = shas.iter().position(|it| *it == sha) {
            shas.remove(place);
        }
        shas.push_front(sha);
        shas.truncate(Origin::Evaluated.slots() as usize);
    }

    fn has(&self, sha: &[u8]) -> bool {
        self.0.lock().iter().any(|it| it.0 == sha)
    }
}

impl Origin {
    fn slots(self) -> u32 {
        if self == Self::Loaded { 100_000 } else { 500 }
    }

    fn key(self, name: &[u8]) -> Vec<u8> {
        [&[self as u8], name].concat()
    }
}

impl Keyspace<'_, '_> {
    pub fn script(&mut self, sha: Sha) -> Result<Option<(Origin, Blob)>> {
        for origin in [Origin::Loaded, Origin::Evaluated] {
            if let Some(text) = self.txn.blob(Scripts, &origin.key(&sha.0))? {
                return Ok(Some((origin, text)));
            }
        }
        Ok(None)
    }

    /// It must not be stored with this origin yet. A [rollback](Self::rollback) leaves it there, as clients expect of a script that failed.
    pub fn keep_script(&mut self, script: Script) -> Result<()> {
        let Script { origin, sha, text, in_use } = script.clone();
        let mut slot = self
            .txn
            .get(Scripts, &origin.key(b""))?
            .and_then(|slot| slot.first_chunk().copied())
            .unwrap_or_default();
        let after = |slot| (u32::from_be_bytes(slot).wrapping_add(1) % origin.slots()).to_be_bytes();
        let mut passed = 0;
        while let Some(holder) = self.txn.get(Scripts, &origin.key(&slot))? {
            if origin == Origin::Loaded || passed == origin.slots() || !in_use.has(&holder) {
                self.txn.delete(Scripts, &origin.key(&holder))?;
                break;
            }
            (slot, passed) = (after(slot), passed + 1);
        }
        self.txn.put(Scripts, &origin.key(b""), Bytes::copy_from_slice(&after(slot)))?;
        self.txn.put(Scripts, &origin.key(&slot), Bytes::copy_from_slice(&sha.0))?;
        self.txn.put(Scripts, &origin.key(&sha.0), text)?;
        self.kept_scripts.push(script);
        Ok(())
    }

    /// How often `SCRIPT FLUSH` has run. A text that is kept only in memory bears this count, and a higher one ends it.
    pub fn script_flushes(&mut self) -> Result<u64> {
        self.txn.get(Scripts, FLUSHES)?.map_or(Ok(0), |count| unpack(&count).map(|([count], _)| count))
    }

    /// The same before this transaction.
    pub fn earlier_script_flushes(&mut self) -> Result<u64> {
        self.flushes_before.map_or_else(|| self.script_flushes(), Ok)
    }

    pub fn forget_scripts(&mut self) -> Result<()> {
        for (key, _) in self.txn.scan_range(Scripts, b"", Some(FLUSHES), usize::MAX)? {
            self.txn.delete(Scripts, &key)?;
        }
        let count = self.script_flushes()?;
        self.flushes_before.get_or_insert(count);
        let old_len = (count > 0).then_some(size_of::<u64>());
        self.txn.replace(Scripts, FLUSHES, old_len, Some(numbers(&[count + 1]).into()))?;
        Ok(())
    }
}
