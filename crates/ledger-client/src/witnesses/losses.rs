//! Whether the path to a group loses packets, and how many. No I/O. Nothing here decides safety.
//!
//! On one link a lost packet and a pause look alike. So stalls only raise a **suspicion**, which opens the links on which a loss
//! would show. If none does, the path is **acquitted**, and its stalls count for nothing, for longer each time.

use std::time::Duration;

use tokio::time::Instant;

/// For how long a stall counts.
pub(super) const STALL_COUNTS: Duration = Duration::from_secs(2);
/// What each lost packet adds to the time on several links, and the most that can be left of that. The way back to one link
/// costs that link's slow start.
const LOSS_COUNTS: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(30));
/// So many packets with no loss acquit a path. One that loses one in a thousand would have lost eight.
const ACQUITTING_PACKETS: usize = 8192;
/// The first and the longest time for which that holds, and the step from one to the next.
const ACQUITTAL: (Duration, Duration, u32) = (Duration::from_secs(15), Duration::from_secs(960), 4);
/// The share of packets that are lost is a mean over about so many.
const PACKETS_JUDGED: f64 = 2048.0;
/// From this share on, repeats need all the room that there is.
const HEAVY_SHARE: f64 = 0.006;
/// So many questions without a loss show that the share has fallen, long before the mean would.
const FALLEN_QUESTIONS: u32 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Loss {
    None,
    Light,
    Heavy,
}

#[derive(Default)]
pub(super) struct Losses {
    suspected_until: Option<Instant>,
    lossy_until: Option<Instant>,
    /// Those that have been sent on suspicion alone.
    tried_packets: usize,
    /// When it last was, and for how long.
    acquitted: Option<(Instant, Duration)>,
    questions_since_loss: u32,
    share: f64,
}

impl Losses {
    pub fn loss(&self, now: Instant) -> Loss {
        match self.lossy_until.max(self.suspected_until).filter(|&until| now < until) {
            None => Loss::None,
            Some(_) if self.share < HEAVY_SHARE => Loss::Light,
            Some(_) => Loss::Heavy,
        }
    }

    /// A question has left in so many packets, to all members together.
    pub fn note_question(&mut self, packets: usize, now: Instant) {
        if self.lossy_until <= Some(now) && Some(now) < self.suspected_until {
            self.tried_packets += packets;
        }
        if self.tried_packets >= ACQUITTING_PACKETS {
            let lasting = self.acquitted.map_or(ACQUITTAL.0, |(_, last)| ACQUITTAL.1.min(last * ACQUITTAL.2));
            (self.suspected_until, self.tried_packets, self.acquitted) = (None, 0, Some((now, lasting)));
        }
        self.share *= (1.0 - packets as f64 / PACKETS_JUDGED).max(0.0);
        self.questions_since_loss = self.questions_since_loss.saturating_add(1);
        if self.questions_since_loss == FALLEN_QUESTIONS {
            self.share /= 4.0;
        }
    }

    /// So many members have stalled that the others are no majority. A lost packet also cuts TCP's window, and a pause does
    /// not. So no acquittal covers a link that `has_narrowed`.
    pub fn suspect(&mut self, has_narrowed: bool, now: Instant) {
        if has_narrowed || self.acquitted.is_none_or(|(at, lasting)| now - at >= lasting) {
            self.suspected_until = Some(now + STALL_COUNTS);
        }
    }

    pub fn note_loss(&mut self, now: Instant) {
        let left = self.lossy_until.map_or(Duration::ZERO, |until| until - now) + LOSS_COUNTS.0;
        self.acquitted.take_if(|_| left >= LOSS_COUNTS.1);
        self.lossy_until = Some(now + left.min(LOSS_COUNTS.1));
        (self.questions_since_loss, self.tried_packets) = (0, 0);
        self.share += 1.0 / PACKETS_JUDGED;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many of so many seconds a host at its peak spreads, if most members stall all the time.
    fn spreading(losses: &mut Losses, now: &mut Instant, seconds: usize, has_narrowed: bool) -> usize {
        let is_spread = |_: &usize| {
            *now += Duration::from_secs(1);
            losses.suspect(has_narrowed, *now);
            let loss = losses.loss(*now);
            losses.note_question(4500, *now);
            loss > Loss::None
        };
        (0..seconds).filter(is_spread).count()
    }

    #[test]
    fn stalls_with_no_loss_are_tried_ever_more_seldom_unless_a_link_narrows() {
        let (mut losses, mut now) = (Losses::default(), Instant::now());
        assert_eq!(spreading(&mut losses, &mut now, 3600, false), 14);
        assert_eq!(spreading(&mut losses, &mut now, 10, true), 10);
    }

    #[test]
    fn one_loss_counts_briefly_and_many_end_an_acquittal() {
        for (lost, spread) in [(1, 3), (8, 31)] {
            let (mut losses, mut now) = (Losses::default(), Instant::now());
            spreading(&mut losses, &mut now, 100, false);
            (0..lost).for_each(|_| losses.note_loss(now));
            assert_eq!(spreading(&mut losses, &mut now, 40, false), spread);
        }
    }
}
