//! For how long a client has not been taking its replies.

use std::time::Duration;

use tokio::time::Instant;

use crate::{clock::Clock, stay::mailbox::MODEST_BYTES};

/// A client that takes none of its replies for this long is dropped.
pub const STALL_LIMIT: Duration = Duration::from_secs(60);
/// One that is stuck for this long, and has more to send, is writing a whole pipeline before it reads.
pub const JAM: Duration = Duration::from_millis(250);
/// A subscriber that is this long behind may be given up for its tenant's room. A publisher waits longer than this for room.
pub const BEHIND: Duration = Duration::from_secs(1);
/// The system's buffers go on taking a little now and then for a client that reads nothing.
const TRICKLE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Stall {
    since: Option<Instant>,
    /// With what it has taken since then.
    stuck: Option<(Instant, usize)>,
}

impl Stall {
    /// A write has had to wait. Returns when the client is to be dropped.
    pub fn note_full(&mut self, now: Instant) -> Instant {
        let since = *self.since.get_or_insert(now);
        self.stuck.get_or_insert((since, 0));
        since + STALL_LIMIT
    }

    /// A flush counts for any amount.
    pub fn note_taken(&mut self, bytes: usize) {
        self.since = None;
        self.stuck = self
            .stuck
            .map(|(since, taken)| (since, taken.saturating_add(bytes)))
            .filter(|it| it.1 < TRICKLE_BYTES);
    }

    /// Whether a subscriber is to be dropped, since the `bytes` that are on their way to it may keep its tenant from publishing. Its
    /// mailbox would not show that, as nothing more would come there.
    pub fn is_in_the_way(
        &self,
        bytes: usize,
        clock: &mut Clock,
        has_room_to_spare: impl FnOnce() -> bool,
    ) -> bool {
        let Some(since) = self.since.filter(|_| bytes > MODEST_BYTES) else { return false };
        // A publisher that finds no room sends nothing that would wake it.
        clock.is_past(clock.now + BEHIND / 4);
        clock.now >= since + BEHIND && !has_room_to_spare()
    }

    /// Whether the last write had to wait.
    pub fn is_on(&self) -> bool {
        self.since.is_some()
    }

    /// Whether the client has taken next to nothing since a write had to wait.
    pub fn is_unrelieved(&self) -> bool {
        self.stuck.is_some()
    }

    /// Since when the client has taken next to nothing, if it is taking nothing now.
    pub fn stuck_since(&self) -> Option<Instant> {
        self.since.and(self.stuck).map(|(since, _)| since)
    }
}
