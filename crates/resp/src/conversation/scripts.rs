//! The scripts that a client has sent. Libraries take a script for loaded for as long as their connection lasts, but an owner lacks
//! one whose request has failed, or that a read-only client gave to an earlier owner. The next `EVALSHA` of it goes as an `EVAL`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keelbox_script::Sha;

use crate::commands::{
    Command,
    table::{self, Spec, is},
};

/// What a connection keeps in case its owner changes, and what it keeps once requests have failed.
const SENT_BYTES: usize = 32 << 10;
const MAX_BYTES: usize = 1 << 20;
/// What is kept for a script besides its text.
const ENTRY_BYTES: usize = 128;

#[derive(Default)]
pub struct Scripts {
    sent: BTreeSet<Bytes>,
    doubted: BTreeMap<[u8; 20], Bytes>,
    pub bytes: usize,
}

fn text_of<'a>(spec: &Spec, words: &'a [Bytes]) -> Option<&'a Bytes> {
    match (spec.name, &words[1..]) {
        ("eval" | "eval_ro", [text, ..]) => Some(text),
        ("script", [verb, text]) if is(verb, "load") => Some(text),
        _ => None,
    }
}

impl Scripts {
    /// The command that may take this one's place.
    pub fn stand_in_for(&self, spec: &Spec) -> Option<&'static Spec> {
        match spec.name {
            _ if self.doubted.is_empty() => None,
            "evalsha" => table::named(b"eval"),
            "evalsha_ro" => table::named(b"eval_ro"),
            _ => None,
        }
    }

    /// What the owner is to be asked for this request.
    pub fn command(&mut self, mut spec: &'static Spec, mut words: Vec<Bytes>) -> Command {
        if let Some(eval) = self.stand_in_for(spec)
            && let Some(text) = Sha::from_hex(&words[1]).and_then(|sha| self.doubted.remove(&sha.0))
        {
            self.bytes -= ENTRY_BYTES + text.len();
            (spec, words[0], words[1]) = (eval, eval.name.into(), text);
        }
        if let Some(text) = text_of(spec, &words).filter(|text| !self.sent.contains(*text)) {
            let copy = self.copy(text, SENT_BYTES);
            self.sent.extend(copy);
        } else if spec.name == "script" && is(&words[1], "flush") {
            *self = Self::default();
        }
        Command::Keys(spec, words)
    }

    pub fn note_failure(&mut self, commands: &[Command]) {
        for command in commands {
            if let Command::Keys(spec, words) = command {
                text_of(spec, words).into_iter().for_each(|text| self.doubt(text));
            }
        }
    }

    pub fn lose_owner(&mut self) {
        for text in std::mem::take(&mut self.sent) {
            self.bytes -= ENTRY_BYTES + text.len();
            self.doubt(&text);
        }
    }

    fn doubt(&mut self, text: &[u8]) {
        if let Some(copy) = self.copy(text, MAX_BYTES)
            && self.doubted.insert(Sha::of(text).0, copy).is_some()
        {
            self.bytes -= ENTRY_BYTES + text.len();
        }
    }

    /// A word itself can hold its connection's whole buffer.
    fn copy(&mut self, text: &[u8], limit_bytes: usize) -> Option<Bytes> {
        self.bytes = Some(self.bytes + ENTRY_BYTES + text.len()).filter(|bytes| *bytes <= limit_bytes)?;
        Some(Bytes::copy_from_slice(text))
    }
}
