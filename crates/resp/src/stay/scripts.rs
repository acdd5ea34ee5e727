//! The scripts of read-only clients, which may store nothing. A client loads one again when it is told `NOSCRIPT`.

use std::collections::VecDeque;

use bytes::Bytes;
use keelbox_enclave::Share;
use keelbox_script::Sha;
use parking_lot::Mutex;

use crate::parser::Limits;

const MAX_SCRIPTS: usize = 256;
const MAX_BYTES: usize = Limits::AFTER_AUTH.argument_bytes;

/// Oldest first.
#[derive(Default)]
pub struct Unstored(Mutex<VecDeque<(Sha, Bytes)>>);

impl Unstored {
    pub fn get(&self, sha: Sha) -> Option<Bytes> {
        self.0.lock().iter().find(|(kept, _)| kept.0 == sha.0).map(|(_, text)| text.clone())
    }

    pub fn keep(&self, sha: Sha, text: &[u8], share: &Share) {
        let all = &mut *self.0.lock();
        if all.iter().any(|(kept, _)| kept.0 == sha.0) {
            return;
        }
        let mut charge = share.empty_charge();
        charge.force(text.len());
        // A copy, since a word can hold its connection's whole buffer.
        all.push_back((sha, charge.attach(Bytes::copy_from_slice(text))));
        while all.len() > MAX_SCRIPTS || all.iter().map(|(_, text)| text.len()).sum::<usize>() > MAX_BYTES {
            all.pop_front();
        }
    }
}
