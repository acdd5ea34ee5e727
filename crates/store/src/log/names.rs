//! The names of the log's files, which say whose they are even when all their bytes are damaged.
//!
//! ```text
//! name = run "-" random [".copy"] "." fleet ".log"
//! ```
//!
//! In version 1 of the log, a name had no fleet. `.copy` marks a file that an operator may still be copying in.

use keelbox_chain::RunId;
use keelbox_machine::Machine;
use keelbox_seal::Keyring;

pub(super) fn fresh(machine: &Machine, run: RunId, keys: &Keyring) -> String {
    format!("{run}-{:016x}.{}.log", u64::from_le_bytes(machine.random()), keys.mark())
}

pub(super) fn fresh_for_copy(machine: &Machine, run: RunId, keys: &Keyring) -> String {
    fresh(machine, run, keys).replacen('.', ".copy.", 1)
}

/// Whether no process would give its own file this name.
pub(super) fn is_of_copy(name: &str) -> bool {
    let is_hex = |part: &str| !part.is_empty() && part.bytes().all(|digit| digit.is_ascii_hexdigit());
    let parts = name.strip_suffix(".log").and_then(|stem| stem.split_once('-'));
    !parts.is_some_and(|(run, rest)| run.len() == 32 && is_hex(run) && rest.splitn(2, '.').all(is_hex))
}

/// Whether a name is of this fleet, if it names one.
pub(super) fn is_own(name: &str, keys: &Keyring) -> Option<bool> {
    let (_, fleet) = name.strip_suffix(".log")?.rsplit_once('.')?;
    // An operator may give a copy any name.
    let (own, is_hex) = (keys.mark(), fleet.bytes().all(|digit| digit.is_ascii_hexdigit()));
    (fleet.len() == own.len() && is_hex).then(|| fleet == own)
}
