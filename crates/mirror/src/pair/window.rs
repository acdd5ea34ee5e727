//! When a link sends what it has queued. No I/O. Nothing here decides safety.
//!
//! Each message costs both hosts packets and wake-ups, and each with commits costs the mirror a sync. So only an answer
//! always goes at once, and it takes along whatever is queued. While either end owes an answer, commits wait for that,
//! but not past a **gap** after the last ones. The gap is the time that the mirror has been taking to answer, so it
//! follows the network, the disk and the load. An idle link sends at once, and a busy one sends larger messages and
//! not more of them.

use std::time::Duration;

use keelbox_wire::RoundTrip;
use tokio::time::Instant;

use crate::protocol::Ticket;

/// The longest gap. A later answer counts as this late, so that one slow folder does not hold back other tenants' commits.
const LATEST_ANSWER: Duration = Duration::from_millis(4);
/// A link that has carried no commit for this long is not worth waiting on for a ride.
const LONGEST_RIDE_WAIT: Duration = Duration::from_millis(10);

/// A commit's ticket, and the offset at which it ends.
pub(super) type Mark = (Ticket, u64);

#[derive(Default)]
pub(super) struct Window {
    is_urgent: bool,
    /// When the first rider that is still waiting was queued.
    rider: Option<Instant>,
    /// The last commit that is queued.
    commit: Option<Mark>,
    commits_sent_at: Option<Instant>,
    /// When a commit last went or came.
    busy_at: Option<Instant>,
    awaits_answer: bool,
    owes_answer: bool,
    /// The commit whose answer is being timed.
    timed: Option<(Mark, Instant)>,
    answer_time: RoundTrip,
}

impl Window {
    /// Notes something that the other end is waiting for.
    pub fn queue_urgent(&mut self) {
        self.is_urgent = true;
    }

    /// Notes something that no write waits for.
    pub fn queue_rider(&mut self, now: Instant) {
        self.rider.get_or_insert(now);
    }

    /// Says whether this is the only commit that is queued.
    pub fn queue_commit(&mut self, mark: Mark) -> bool {
        self.commit.replace(mark).is_none()
    }

    pub fn queue_answer(&mut self) {
        (self.is_urgent, self.owes_answer) = (true, false);
    }

    /// When the next message should go, if anything is queued.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        let gap = self.answer_time.mean().unwrap_or_default();
        let held_from = self.commits_sent_at.filter(|_| self.awaits_answer || self.owes_answer);
        let urgent = self.is_urgent.then_some(now);
        let commits = self.commit.map(|_| held_from.map_or(now, |sent| sent + gap));
        let riders =
            self.rider.map(|queued| self.busy_at.map_or(now, |busy| busy.min(queued) + LONGEST_RIDE_WAIT));
        [urgent, commits, riders].into_iter().flatten().min()
    }

    /// The link sends all that is queued.
    pub fn send(&mut self, now: Instant) {
        (self.is_urgent, self.rider) = (false, None);
        let Some(mark) = self.commit.take() else { return };
        (self.commits_sent_at, self.awaits_answer) = (Some(now), true);
        self.busy_at = Some(now);
        if self.timed.take_if(|(_, sent)| now > *sent + LATEST_ANSWER).is_some() {
            self.answer_time.note(LATEST_ANSWER);
        }
        self.timed.get_or_insert((mark, now));
    }

    pub fn hear_commit(&mut self, now: Instant) {
        (self.owes_answer, self.busy_at) = (true, Some(now));
    }

    pub fn hear_answer(&mut self, mark: Mark, now: Instant) {
        self.awaits_answer = false;
        if let Some((_, sent)) = self.timed.take_if(|(timed, _)| *timed == mark) {
            self.answer_time.note((now - sent).min(LATEST_ANSWER));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn mark(end: u64) -> Mark {
        (Ticket([0; 12]), end)
    }

    /// A window whose mirror has answered once, after `answer_time`, and which has just sent another commit.
    fn measured(answer_time: Duration) -> (Window, Instant) {
        let (mut window, start) = (Window::default(), Instant::now());
        window.queue_commit(mark(1));
        window.send(start);
        let now = start + answer_time;
        window.hear_answer(mark(1), now);
        assert!(window.queue_commit(mark(2)));
        assert_eq!(window.due(now), Some(now));
        window.send(now);
        assert_eq!(window.due(now), None);
        (window, now)
    }

    #[test]
    fn commits_wait_only_for_an_unanswered_message_and_for_its_usual_time() {
        for (answer_time, gap) in [(MS, MS), (3 * MS, 3 * MS), (5000 * MS, LATEST_ANSWER)] {
            let (mut window, now) = measured(answer_time);
            assert_eq!([window.queue_commit(mark(3)), window.queue_commit(mark(4))], [true, false]);
            assert_eq!(window.due(now), Some(now + gap));
            window.hear_answer(mark(2), now);
            assert_eq!(window.due(now), Some(now));
        }
    }

    #[test]
    fn commits_wait_for_an_answer_that_is_owed_and_go_with_it() {
        let (mut window, now) = measured(2 * MS);
        window.queue_commit(mark(3));
        window.hear_commit(now);
        window.hear_answer(mark(1), now);
        assert_eq!(window.due(now), Some(now + 2 * MS));
        window.queue_answer();
        assert_eq!(window.due(now), Some(now));
        window.send(now);
        assert_eq!(window.due(now), None);
    }

    #[test]
    fn a_rider_waits_only_on_a_busy_link() {
        let (mut window, now) = measured(MS);
        window.queue_rider(now);
        assert_eq!(window.due(now), Some(now + LONGEST_RIDE_WAIT));
        let later = now + LONGEST_RIDE_WAIT;
        window.send(later);
        window.queue_rider(later);
        assert_eq!(window.due(later), Some(later));
    }
}
