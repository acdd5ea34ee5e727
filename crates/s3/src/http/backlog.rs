//! Adds up for how long this host has held a client's input up.
//!
//! What a full socket has no room for waits in its client's, with the end of the input behind it. Once this host reads on,
//! that comes in bursts, which look newly sent. So a socket that may have been full is not believed when it is next empty.

use std::time::Duration;

/// A socket that has given this much may have been full.
const FULL_BYTES: usize = 16 << 10;
/// A delay is taken to have held up no more than this. Linux lets a sender queue 4 MiB.
pub const QUEUED_BYTES: usize = 16 << 20;
/// All that it held up has also come once this host has waited for this long in all.
pub const DRAINED: Duration = Duration::from_secs(1);

/// A delay counts for the rest of its own stretch of the input, and all of the next.
#[derive(Default)]
pub struct Backlog {
    held_before: Duration,
    stretch: Stretch,
    /// Since the client was last known to have nothing queued.
    unbroken_bytes: usize,
}

#[derive(Default)]
struct Stretch {
    bytes: usize,
    waited: Duration,
    held: Duration,
}

impl Backlog {
    /// For how long the newest input may have waited for this host.
    pub fn held(&self) -> Duration {
        self.held_before + self.stretch.held
    }

    /// These have lain unread for that long since the read before.
    pub fn note_input(&mut self, bytes: usize, held: Duration) {
        if self.stretch.bytes >= QUEUED_BYTES || self.stretch.waited >= DRAINED {
            self.held_before = std::mem::take(&mut self.stretch).held;
        }
        self.stretch.bytes += bytes;
        self.stretch.held += held;
        self.unbroken_bytes = self.unbroken_bytes.saturating_add(bytes);
    }

    /// The socket has been empty for that long.
    pub fn note_silence(&mut self, waited: Duration) {
        self.stretch.waited += waited;
        if self.unbroken_bytes < FULL_BYTES || waited >= DRAINED {
            *self = Self::default();
        }
    }

    /// What a client sends after an answer has not waited behind the request.
    pub fn note_answer(&mut self) {
        self.unbroken_bytes = 0;
    }
}
