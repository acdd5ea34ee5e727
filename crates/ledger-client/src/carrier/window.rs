//! How many packets one TCP link is sure to send at once, as far as its answers show. No I/O.
//!
//! The kernel's own figure is not used, since an enclave behind a stream proxy cannot have it.

use tokio::time::Instant;

/// What Linux gives a new link. It takes back whatever a link has gained beyond that as soon as the link rests for a
/// time-out, and links that are used in turn do.
const FIRST_PACKETS: usize = 10;
/// The least that a loss leaves of it.
const LEAST_PACKETS: usize = 2;

pub(super) struct Window {
    pub packets: usize,
    /// When it was last halved.
    pub cut: Option<Instant>,
}

impl Window {
    pub const NEW: Self = Self { packets: FIRST_PACKETS, cut: None };

    pub fn unknown(now: Instant) -> Self {
        Self { packets: LEAST_PACKETS, cut: Some(now) }
    }

    /// A message was answered in time, which had left with a `load` of so many packets under way. A full window grows by one.
    pub fn note_timely(&mut self, load: usize) {
        self.packets = self.packets.max(load + 1).min(FIRST_PACKETS);
    }

    /// Later messages have overtaken one that left at `sent`. That was a loss, unless it did not fit.
    pub fn note_overtaken(&mut self, load: usize, sent: Instant, now: Instant) {
        if load <= self.packets && self.cut < Some(sent) {
            (self.packets, self.cut) = ((self.packets / 2).max(LEAST_PACKETS), Some(now));
        }
    }
}
