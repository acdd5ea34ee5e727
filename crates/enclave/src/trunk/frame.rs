//! What the two ends of a trunk say to each other, after the owner's run. Each frame is in postcard.

use std::time::Duration;

use keelbox_chain::TenantName;
use keelbox_ledger_client::LedgerTime;
use serde::{Deserialize, Serialize};

/// The relay counts up, so no trunk uses a number twice, and a frame for a tunnel that is gone can be ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TunnelNumber(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum TrunkFrame {
    /// So many of the tunnel's bytes follow.
    Data(TunnelNumber, usize),
    /// So many of its bytes no longer count against its window.
    Credit(TunnelNumber, usize),
    /// The sender has shut it down, and its bytes end here.
    End(TunnelNumber),
    /// The sender has dropped it. An owner's comes after its last replies. A relay's comes ahead of any later
    /// answer to a beat, and may pass requests that it has given up.
    Gone(TunnelNumber),
    /// From now on, each tunnel may have so many bytes on their way to the sender.
    Window(usize),
    /// From the relay.
    Open(TunnelNumber, TenantName),
    /// The owner's answer, with the time on its clock and that of each of the ledger's groups.
    Accept(TunnelNumber, Duration, Vec<LedgerTime>),
    /// The time on the owner's clock. It sends the next only once this has been answered.
    Beat(Duration),
    /// The relay's answer.
    Heard,
    /// The owner is about to exit.
    Exiting,
    /// The relay's answer, if it has kept that back because none of its clients awaited anything. The owner's clock showed at
    /// least this when it was sent.
    Rested(Duration),
}

impl TrunkFrame {
    pub fn put(&self, bytes: &mut Vec<u8>) {
        postcard::to_io(self, bytes).expect("memory takes any frame");
    }
}
