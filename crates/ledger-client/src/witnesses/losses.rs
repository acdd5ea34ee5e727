//! Whether the path to a group loses packets, and how many. No I/O. Nothing here decides safety.

use std::time::Duration;

use tokio::time::Instant;

/// For how long a stall counts. A replica that is paused stalls too, so stalls only open the links on which a loss would show.
pub(super) const STALL_COUNTS: Duration = Duration::from_secs(2);
/// For how long a question that was overtaken counts. The way back to one link costs that link's slow start.
const LOSS_COUNTS: Duration = Duration::from_secs(30);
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
    lossy_until: Option<Instant>,
    questions_since_loss: u32,
    share: f64,
}

impl Losses {
    pub fn loss(&self, now: Instant) -> Loss {
        match self.lossy_until.filter(|&until| now < until) {
            None => Loss::None,
            Some(_) if self.share < HEAVY_SHARE => Loss::Light,
            Some(_) => Loss::Heavy,
        }
    }

    /// A question has left in so many packets, to all members together.
    pub fn note_question(&mut self, packets: usize) {
        self.share *= (1.0 - packets as f64 / PACKETS_JUDGED).max(0.0);
        self.questions_since_loss = self.questions_since_loss.saturating_add(1);
        if self.questions_since_loss == FALLEN_QUESTIONS {
            self.share /= 4.0;
        }
    }

    /// So many members have stalled that the others are no majority.
    pub fn suspect(&mut self, now: Instant) {
        self.lossy_until = self.lossy_until.max(Some(now + STALL_COUNTS));
    }

    pub fn note_loss(&mut self, now: Instant) {
        (self.lossy_until, self.questions_since_loss) = (Some(now + LOSS_COUNTS), 0);
        self.share += 1.0 / PACKETS_JUDGED;
    }
}
