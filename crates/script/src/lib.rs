//! Tenants' Lua scripts, run in child processes that hold no key.
//!
//! ```text
//!            the enclave                                    a sandbox
//! transaction <-> run <-> pool -> process <-> link <-> child -> one Lua state for each tenant
//! ```
//!
//! It guarantees that
//!
//! - a sandbox starts from a fresh image, and can make no system call but for memory, the clock, randomness and its link;
//! - nothing that a sandbox sends, and no way in which it ends, makes the enclave panic or take memory without a limit;
//! - nobody waits for a sandbox longer than they have said, and a script makes no progress once they have stopped waiting;
//! - a tenant whose script has cost a sandbox its life gets none of those that the other tenants use.
//!
//! Sandboxes are real processes on the real clock, so the simulator runs no scripts.
#![allow(clippy::disallowed_methods)]

mod child;
mod confinement;
mod link;
mod lua;
mod message;
mod pool;
mod process;
mod run;

use std::fmt;

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
pub use child::enable_scripts;
pub use confinement::STACK_BYTES;
pub use message::{Call, End, Start};
pub use pool::{Pool, Tenant};
pub use run::{Event, Halt, Run};
use serde::{Deserialize, Serialize};
#[cfg(feature = "fuzz")]
pub use {lua::evaluate, message::decode_report};

/// Clients choose their features by these, so they name the releases whose replies are matched.
pub const REDIS_VERSION: &str = "7.2.4";
pub const VALKEY_VERSION: &str = "8.1.0";

/// What clients call a script: the SHA-1 of its text. It is never compared between tenants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sha(pub [u8; 20]);

impl Sha {
    pub fn of(text: &[u8]) -> Self {
        Self(digest(&SHA1_FOR_LEGACY_USE_ONLY, text).as_ref().try_into().expect("SHA-1 has 20 bytes"))
    }

    pub fn from_hex(text: &[u8]) -> Option<Self> {
        hex::FromHex::from_hex(text).ok().map(Self)
    }
}

impl fmt::Display for Sha {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&hex::encode(self.0))
    }
}

/// The reply of a script that an error has ended on this line.
pub fn raised(error: &str, line: u32) -> String {
    format!("{error} script: on @user_script:{line}.")
}

/// The shortest digits that give the number back, with an exponent where Valkey uses one.
pub fn decimal(number: f64) -> String {
    if !number.is_finite() || number == 0.0 {
        return number.to_string();
    } else if number.fract() == 0.0 && number.abs() <= (i64::MAX / 2) as f64 {
        return (number as i64).to_string();
    }
    let scientific = format!("{number:e}");
    let (digits, exponent) = scientific.split_once('e').expect("it has an exponent");
    let exponent: i32 = exponent.parse().expect("that is a number");
    let last_place = exponent + 1 - digits.bytes().filter(u8::is_ascii_digit).count() as i32;
    let is_plain = (-6..=7).contains(&last_place) || last_place < 0 && exponent.abs() < 4;
    if is_plain { number.to_string() } else { format!("{digits}e{exponent:+}") }
}
