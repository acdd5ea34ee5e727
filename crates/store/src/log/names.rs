//! The names of the log's files, which say whose they are even when all their bytes are damaged.
//!
//! ```text
//! name = run "-" random "." fleet ".log"
//! ```
//!
//! In version 1 of the log, a name had no fleet.

use keelbox_chain::RunId;
use keelbox_machine::Machine;
use keelbox_seal::FleetKey;

pub(super) fn fresh(machine: &Machine, run: RunId, keys: &FleetKey) -> String {
    format!("{run}-{:016x}.{}.log", u64::from_le_bytes(machine.random()), keys.mark())
}

/// Whether a name is of this fleet, if it names one.
pub(super) fn is_own(name: &str, keys: &FleetKey) -> Option<bool> {
    let (_, fleet) = name.strip_suffix(".log")?.rsplit_once('.')?;
    // An operator may give a copy any name.
    let (own, is_hex) = (keys.mark(), fleet.bytes().all(|digit| digit.is_ascii_hexdigit()));
    (fleet.len() == own.len() && is_hex).then(|| fleet == own)
}
