//! Lasting trouble of a whole host, which `status`, `/health` and the metrics name.

use std::fmt;

use keelbox_chain::HostName;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Condition {
    /// It reaches none of its neighbours, though the ledger hears them.
    CutOffFromHosts,
    CutOffFromLedger {
        group: usize,
    },
    /// Its disk is far slower than its neighbours'.
    SlowDisk,
    /// Another process runs with this host's identity.
    Cloned,
    /// It does not hear this neighbour.
    Misses {
        host: HostName,
    },
    /// The ledger lacks a head that this host has seen published.
    LedgerWentBack,
    /// It has seen writes published that a reinstatement has since left out.
    KeepsGivenUpWrites,
    /// Some tenant of its own has no whole mirror, and so serves only reads.
    TakesNoWrites,
    DiskFull,
    /// Its disk fails or hangs whatever is asked of it.
    DiskFailing,
    /// Level 10. An earlier process has seen heads that this one cannot read.
    UnreadHeads,
    /// Level 10. It waits far longer for a processor than its neighbours do.
    Starved,
}

impl Condition {
    /// Every value of [`kind`](Self::kind).
    pub const KINDS: [&str; 12] = [
        "cut-off-from-hosts",
        "cut-off-from-ledger",
        "slow-disk",
        "cloned",
        "misses-host",
        "ledger-went-back",
        "keeps-given-up-writes",
        "takes-no-writes",
        "disk-full",
        "disk-failing",
        "unread-heads",
        "starved",
    ];

    /// Its name in metrics and JSON.
    pub fn kind(&self) -> &'static str {
        Self::KINDS[match self {
            Self::CutOffFromHosts => 0,
            Self::CutOffFromLedger { .. } => 1,
            Self::SlowDisk => 2,
            Self::Cloned => 3,
            Self::Misses { .. } => 4,
            Self::LedgerWentBack => 5,
            Self::KeepsGivenUpWrites => 6,
            Self::TakesNoWrites => 7,
            Self::DiskFull => 8,
            Self::DiskFailing => 9,
            Self::UnreadHeads => 10,
            Self::Starved => 11,
        }]
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::CutOffFromHosts => f.write_str("cut off from the other hosts"),
            Self::CutOffFromLedger { group } => write!(f, "cut off from ledger group {group}"),
            Self::TakesNoWrites => f.write_str("too few copies to take writes"),
            Self::DiskFull => f.write_str("disk full"),
            Self::DiskFailing => f.write_str("disk failing"),
            Self::UnreadHeads => f.write_str("unable to read its file `heads.unread`"),
            Self::SlowDisk => f.write_str("slow disk"),
            Self::Starved => f.write_str("short of processor time"),
            Self::Cloned => f.write_str("cloned"),
            Self::Misses { host } => write!(f, "not hearing {host}"),
            Self::LedgerWentBack => f.write_str(crate::LEDGER_WENT_BACK),
            Self::KeepsGivenUpWrites => f.write_str("keeping writes that a reinstatement has left out"),
        }
    }
}
