//! Which of a tenant's mirrors is sent a commit at once. No I/O. Nothing here decides safety.
//!
//! A write waits for one mirror only. So one is sent the commit at once, and the others get it with the next
//! message that their links carry anyway. On a busy host that halves the packets, wake-ups and syncs of mirroring.

use std::time::Duration;

use tokio::time::Instant;

/// The longest that a commit waits for company. It is also the most that choosing a stalled mirror can cost.
pub(super) const LONGEST_WAIT: Duration = Duration::from_millis(4);
/// A mirror that has owed an answer for longer than this is passed over for one that has owed it for less.
const PROMPT: Duration = Duration::from_millis(2);

/// The recent traffic of one live link.
#[derive(Default)]
pub(super) struct Rhythm {
    /// The link has written within the longest wait, and will look at its queue again when that is over.
    is_busy: bool,
    has_waiting_commits: bool,
    unanswered: u64,
    /// Since when commits have been under way with no word of any.
    owed_since: Option<Instant>,
}

/// The mirror with the least of these is the one to send a commit to at once.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reluctance {
    owed_for: Duration,
    would_go_alone: bool,
}

impl Rhythm {
    pub fn reluctance(&self, now: Instant) -> Reluctance {
        let owed_for = self.owed_since.map_or(Duration::ZERO, |since| now - since).max(PROMPT);
        Reluctance { owed_for, would_go_alone: !self.has_waiting_commits }
    }

    /// Notes a queued commit, and says whether the link must be woken for it.
    pub fn queue(&mut self, is_urgent: bool) -> bool {
        self.has_waiting_commits = true;
        (is_urgent && self.unanswered < keelbox_machine::trial!("WINDOW", 1000)) || !self.is_busy
    }

    /// The link has taken all that was queued, which may be nothing.
    pub fn take(&mut self, is_anything: bool, now: Instant) {
        self.is_busy = is_anything;
        if std::mem::take(&mut self.has_waiting_commits) {
            self.owed_since.get_or_insert(now);
            self.unanswered += 1;
        }
    }

    /// The mirror has synced something.
    pub fn hear(&mut self) -> bool {
        self.owed_since = None;
        let was_full = std::mem::take(&mut self.unanswered) >= keelbox_machine::trial!("WINDOW", 1000);
        was_full && self.has_waiting_commits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_link_lets_a_commit_wait() {
        let (mut link, now) = (Rhythm::default(), Instant::now());
        assert!(link.queue(false));
        link.take(true, now);
        assert!(!link.queue(false));
        assert!(link.queue(true));
        link.take(true, now);
        link.take(false, now);
        assert!(link.queue(false));
    }

    #[test]
    fn a_link_with_waiting_commits_is_chosen_unless_its_mirror_is_late() {
        let (mut link, other, now) = (Rhythm::default(), Rhythm::default(), Instant::now());
        link.queue(true);
        link.take(true, now);
        link.queue(false);
        assert!(link.reluctance(now + PROMPT) < other.reluctance(now + PROMPT));
        let late = now + 2 * PROMPT;
        assert!(other.reluctance(late) < link.reluctance(late));
        link.hear();
        assert!(link.reluctance(late) < other.reluctance(late));
    }
}
