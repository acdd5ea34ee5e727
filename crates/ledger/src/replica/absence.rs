//! Which members to excuse, and when. No I/O. Nothing here decides safety.

use std::time::Duration;

use tokio::time::Instant;

use super::messages::Health;
use crate::protocol::Members;

/// An excused member that returns must hear all the rest, so it is of no use if another dies first. A restart or a
/// short pause therefore must not be enough.
pub(super) const PATIENCE: Duration = Duration::from_secs(20);
/// A peer that is well answers a poll, or sends one, several times in this long.
const QUIET: Duration = Duration::from_millis(500);

/// What a replica knows of one peer.
#[derive(Clone, Default)]
pub(super) struct PeerView {
    /// Its answer to the last poll.
    pub health: Option<Health>,
    /// When any start of it last said anything, and whether a call has failed since.
    pub heard: Option<Instant>,
    pub has_failed: bool,
}

impl PeerView {
    pub fn hear(&mut self, now: Instant) {
        (self.heard, self.has_failed) = (Some(now), false);
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.has_failed || self.heard.is_none_or(|heard| now - heard > QUIET)
    }

    /// Whether it could take no part in an excusing.
    pub fn is_absent(&self, now: Instant) -> bool {
        self.is_silent(now) || self.health.as_ref().is_none_or(|it| it.disk_hung)
    }
}

/// The members to mark so that the `dead` can be excused, given each peer that is `present`.
///
/// All the rest must take part. So a peer that cannot, such as one that has restarted and waits for the dead, is marked
/// too. It returns as soon as they are excused.
pub(super) fn to_mark(dead: Members, present: &[(usize, PeerView)], now: Instant) -> Members {
    let absent: Members = present.iter().filter(|(_, it)| it.is_absent(now)).map(|(peer, _)| *peer).collect();
    let agrees = |it: &Health| it.is_sound && (absent - it.absent).is_empty();
    let mut rest = present.iter().filter(|(peer, _)| !absent.contains(*peer));
    let is_due = !dead.is_empty() && rest.all(|(_, it)| it.health.as_ref().is_some_and(agrees));
    if is_due { absent } else { Members::default() }
}
