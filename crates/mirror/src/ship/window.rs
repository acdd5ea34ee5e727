//! When a live link sends the commits that it has queued. No I/O. Nothing here decides safety.
//!
//! Each message costs both hosts packets and wake-ups, and the mirror a sync. So while one is unanswered the next
//! gathers commits, which would only have queued behind it in the mirror's log. An idle link sends at once, and a busy
//! one sends larger messages and not more of them.

use std::time::Duration;

use tokio::time::Instant;

/// The longest that commits wait for the answer to earlier ones, which a slow folder can hold back.
const LONGEST_WAIT: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Window {
    has_queued_commits: bool,
    /// When the commits were sent that the mirror has yet to answer.
    unanswered: Option<Instant>,
}

impl Window {
    /// Notes a queued commit, and says whether it is the first, for which the link must look at the window again.
    pub fn queue(&mut self) -> bool {
        !std::mem::replace(&mut self.has_queued_commits, true)
    }

    /// Until when the queued commits wait, if they must.
    pub fn closed_until(&self, now: Instant) -> Option<Instant> {
        self.unanswered
            .map(|sent| sent + LONGEST_WAIT)
            .filter(|&until| self.has_queued_commits && now < until)
    }

    /// The link sends all that is queued.
    pub fn send(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_queued_commits) {
            self.unanswered = Some(now);
        }
    }

    /// The mirror has synced something. True if commits were waiting for that.
    pub fn hear(&mut self) -> bool {
        self.unanswered.take().is_some() && self.has_queued_commits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_wait_only_for_an_unanswered_message_and_not_for_long() {
        let (mut window, now) = (Window::default(), Instant::now());
        assert!(window.queue());
        assert_eq!(window.closed_until(now), None);
        window.send(now);
        assert_eq!([window.queue(), window.queue()], [true, false]);
        assert_eq!(window.closed_until(now), Some(now + LONGEST_WAIT));
        assert_eq!(window.closed_until(now + LONGEST_WAIT), None);
        assert!(window.hear());
        assert_eq!(window.closed_until(now), None);
    }
}
