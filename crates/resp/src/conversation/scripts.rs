//! The scripts that a client has sent, and that have not been stored. Libraries take a script for loaded for as long as their
//! connection lasts, so an `EVALSHA` of one goes as an `EVAL`.
//!
//! Each bears the count of flushes that its owner found, so that another client's `SCRIPT FLUSH` ends it. One whose request has
//! failed has none yet. It is loaded when it is first used.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use bytes::Bytes;
use keelbox_script::Sha;

use crate::commands::{
    Command,
    table::{self, Spec, is},
};

/// A script that has been answered is kept only within this. Some programs build a new text for every `EVAL`, and none of a
/// read-only client's is stored.
const ANSWERED_BYTES: usize = 32 << 10;
const MAX_BYTES: usize = 1 << 20;
/// What is kept for a script besides its text.
const ENTRY_BYTES: usize = 128;

/// What has become of the scripts in some requests.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Fate {
    /// Unless they do not compile.
    #[default]
    Stored,
    /// The owner has [said so](crate::batch::Answer::Unstored).
    Unstored(Option<u64>),
    Failed,
}

struct Kept {
    text: Bytes,
    flushes: Option<u64>,
}

impl Kept {
    /// `eval` with this text, in place of the first two `words`.
    fn command(&self, eval: &'static Spec, mut words: Vec<Bytes>) -> Command {
        (words[0], words[1]) = (eval.name.into(), self.text.clone());
        match self.flushes {
            Some(flushes) => Command::stand_in(words, flushes).expect("they are those of an EVAL"),
            None => Command::Keys(eval, words),
        }
    }
}

#[derive(Default)]
pub struct Scripts {
    unstored: BTreeMap<[u8; 20], Kept>,
    /// Those of them that came in the open transaction, which will not run.
    doomed: BTreeSet<[u8; 20]>,
    /// The count of flushes that an owner last gave.
    flushes: u64,
    pub bytes: usize,
}

impl Scripts {
    /// The command that may take this one's place.
    pub fn stand_in_for(&self, spec: &Spec) -> Option<&'static Spec> {
        match spec.name {
            _ if self.unstored.is_empty() => None,
            "evalsha" => table::named(b"eval"),
            "evalsha_ro" => table::named(b"eval_ro"),
            _ => None,
        }
    }

    /// What the owner is to be asked for this request.
    pub fn command(&mut self, spec: &'static Spec, words: Vec<Bytes>) -> Command {
        if let Some(eval) = self.stand_in_for(spec)
            && let Some(kept) = Sha::from_hex(&words[1]).and_then(|sha| self.unstored.get(&sha.0))
        {
            return kept.command(eval, words);
        } else if spec.name == "script" && is(&words[1], "flush") {
            *self = Self::default();
        }
        Command::Keys(spec, words)
    }

    pub fn note_doomed(&mut self, commands: &[Command]) {
        self.note(commands, Fate::Failed);
        let shas = commands.iter().filter_map(Command::script_text).map(|text| Sha::of(text).0);
        self.doomed.extend(shas.filter(|sha| self.unstored.contains_key(sha)));
    }

    /// Commands that bring those to the owner, and could write nothing if they ran.
    pub fn take_doomed(&mut self) -> Vec<Command> {
        let command = |sha| {
            let words = vec![Bytes::new(), Bytes::new(), "0".into()];
            Some(self.unstored.get(&sha)?.command(table::named(b"eval_ro")?, words))
        };
        std::mem::take(&mut self.doomed).into_iter().filter_map(command).collect()
    }

    /// They could not run again, and would keep a live one's room.
    fn forget_flushed(&mut self, flushes: u64) {
        if std::mem::replace(&mut self.flushes, flushes) < flushes {
            self.unstored.retain(|_, kept| kept.flushes.is_none_or(|it| it >= flushes));
            self.bytes = self.unstored.values().map(|kept| ENTRY_BYTES + kept.text.len()).sum();
        }
    }

    pub fn note(&mut self, commands: &[Command], fate: Fate) {
        if fate == Fate::Stored && self.unstored.is_empty() {
            return;
        }
        let limit_bytes = if fate == Fate::Failed { MAX_BYTES } else { ANSWERED_BYTES };
        let flushes = if let Fate::Unstored(flushes) = fate { flushes } else { None };
        flushes.into_iter().for_each(|flushes| self.forget_flushed(flushes));
        for command in commands {
            let Some(text) = command.script_text().filter(|text| text.len() < MAX_BYTES) else { continue };
            let bytes = ENTRY_BYTES + text.len();
            match self.unstored.entry(Sha::of(text).0) {
                Entry::Occupied(entry) if fate == Fate::Stored => {
                    entry.remove();
                    self.bytes -= bytes;
                }
                // It has loaded nothing anew, and may have been flushed.
                _ if command.as_stand_in().is_some() => {}
                Entry::Occupied(mut entry) => entry.get_mut().flushes = flushes,
                Entry::Vacant(entry) if fate != Fate::Stored && self.bytes + bytes <= limit_bytes => {
                    // A word itself can hold its connection's whole buffer.
                    entry.insert(Kept { text: Bytes::copy_from_slice(text), flushes });
                    self.bytes += bytes;
                }
                _ => {}
            }
        }
    }
}
