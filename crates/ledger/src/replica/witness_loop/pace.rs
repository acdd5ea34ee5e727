//! The gap that a witness asks hosts to leave between questions, and how often it reads them. No I/O.
//!
//! Only the messages can be made fewer, and not their bytes. So the loop times its sockets by the clock, which counts the
//! kernel's part and any wait for a core, and takes a message to cost its answer and a quick read. It asks for the shortest gap at which either
//!
//! - three times the messages would fit in the time that its other work leaves, or
//! - all busy hosts, asking in every gap, would take half of that time. A burst then adds anchors and no message.

use std::{mem, time::Duration};

use keelbox_seal::LedgerLayout;
use tokio::time::Instant;

/// The burst that there is room for.
const BURST: f64 = 3.0;
/// The share of the time that messages may take once they can become no more.
const FULL_SHARE: f64 = 0.5;
/// Hosts send their heartbeats with their questions, and those bear no longer a gap.
const MAX_GAP: Duration = Duration::from_millis(25);
/// From this gap on, the 99th percentile of a write suffers.
const LONG_GAP: Duration = Duration::from_millis(3);
/// The load is measured over this long, and the gap follows the median of so many measures, which one stall does not move.
const PERIOD: Duration = Duration::from_millis(40);
const MEASURES: usize = 5;
/// The links are read this many times in a gap, so that many questions share a wake-up and a sync.
const READS_IN_GAP: u32 = 4;
const MAX_READ_GAP: Duration = Duration::from_millis(1);
/// A shorter doze would overrun by as much as it lasts.
const MIN_DOZE: Duration = Duration::from_micros(100);

pub(super) struct Pace {
    gap: Duration,
    next_read: Instant,
    period_began: Instant,
    load: Load,
    /// In the last period.
    busy_hosts: u32,
    /// The gaps that the last periods called for, newest first.
    measures: [Duration; MEASURES],
}

/// What the sockets have taken in one turn.
#[derive(Clone, Copy, Default)]
pub(super) struct SocketTime {
    pub writing: Duration,
    quickest_read: Duration,
    reads: u32,
}

impl SocketTime {
    pub fn note_read(&mut self, took: Duration) {
        self.quickest_read = if self.reads == 0 { took } else { took.min(self.quickest_read) };
        self.reads += 1;
    }

    /// The rest of a longer read went to its bytes.
    fn of_messages(self) -> Duration {
        self.writing + self.quickest_read * self.reads
    }
}

#[derive(Default)]
struct Load {
    /// The time spent in turns, or late for them.
    busy: Duration,
    /// The part of it that fewer messages would save. The cost of a turn is not in it: a busier loop takes fewer by itself.
    on_messages: Duration,
    questions: u32,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        let (gap, measures) = (Duration::ZERO, [Duration::ZERO; MEASURES]);
        Self { gap, next_read: now, period_began: now, load: Load::default(), busy_hosts: 0, measures }
    }

    pub fn gap(&self) -> Duration {
        self.gap
    }

    /// Whether it hears more hosts than a group is meant for, and writes wait for that.
    pub fn is_crowded(&self) -> bool {
        self.busy_hosts as usize > LedgerLayout::HOSTS_PER_GROUP && self.gap >= LONG_GAP
    }

    pub fn is_read_due(&self, now: Instant) -> bool {
        self.doze_until(now).is_none()
    }

    /// Until when the links should not be read, if that is worth a doze.
    pub fn doze_until(&self, now: Instant) -> Option<Instant> {
        (self.next_read > now + MIN_DOZE).then_some(self.next_read)
    }

    pub fn woke(&mut self, due: Instant, now: Instant) {
        self.load.busy += now - due;
    }

    pub fn has_read(&mut self, began: Instant, questions: u32, has_more: bool) {
        self.load.questions += questions;
        self.next_read = if has_more { began } else { began + MAX_READ_GAP.min(self.gap / READS_IN_GAP) };
    }

    /// `busy_hosts` counts those that have had claims since it was last called.
    pub fn end_turn(
        &mut self,
        began: Instant,
        now: Instant,
        sockets: SocketTime,
        busy_hosts: impl FnOnce() -> u32,
    ) {
        self.load.on_messages += sockets.of_messages();
        self.load.busy += now - began;
        let period = now - self.period_began;
        if period < PERIOD {
            return;
        }
        self.busy_hosts = busy_hosts();
        let called_for = mem::take(&mut self.load).gap(period, self.busy_hosts, self.gap);
        // A loop that was quiet for several periods has measured them all, but one that stalled has not.
        let quiet = period.saturating_sub(now - began).div_duration_f64(PERIOD) as usize;
        let periods = if called_for < self.gap { quiet.clamp(1, MEASURES) } else { 1 };
        self.measures.rotate_right(periods);
        self.measures[..periods].fill(called_for);
        let mut sorted = self.measures;
        sorted.sort_unstable();
        (self.gap, self.period_began) = (sorted[MEASURES / 2], now);
    }
}

impl Load {
    /// The gap that it calls for, if it took `period` and hosts were asked for `asked`.
    fn gap(&self, period: Duration, busy_hosts: u32, asked: Duration) -> Duration {
        if self.questions == 0 {
            return Duration::ZERO;
        }
        let message = self.on_messages.as_secs_f64() / f64::from(self.questions);
        let left =
            (1.0 - self.busy.saturating_sub(self.on_messages).div_duration_f64(period)).max(f64::EPSILON);
        let in_one_gap = (f64::from(self.questions) * asked.div_duration_f64(period)).max(1.0);
        let room_for = (BURST * in_one_gap).min(f64::from(busy_hosts) / FULL_SHARE);
        Duration::from_secs_f64((room_for * message / left).min(MAX_GAP.as_secs_f64()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICRO: Duration = Duration::from_micros(1);

    /// Hosts that each have `rate` anchors a second, and keep to the gap.
    struct Crowd {
        pace: Pace,
        now: Instant,
    }

    impl Crowd {
        fn new() -> Self {
            let now = Instant::now();
            Self { pace: Pace::new(now), now }
        }

        /// The gap in microseconds after so many periods in which a message and an anchor cost what is given.
        fn run(
            &mut self,
            periods: usize,
            hosts: u32,
            rate: f64,
            (message, anchor): (Duration, Duration),
        ) -> u128 {
            for _ in 0..periods {
                let each = PERIOD.as_secs_f64() * f64::from(hosts);
                let on_anchors = anchor.mul_f64(each * rate).min(PERIOD.mul_f64(0.99));
                let sent = each / (self.pace.gap.as_secs_f64()).max(1.0 / rate);
                let questions = sent.min((PERIOD - on_anchors).div_duration_f64(message)) as u32;
                self.pace.has_read(self.now, questions, false);
                self.now += PERIOD;
                self.pace.end_turn(
                    self.now - (on_anchors + message * questions),
                    self.now,
                    SocketTime { writing: message * questions, ..SocketTime::default() },
                    || hosts,
                );
            }
            self.pace.gap.as_micros()
        }
    }

    #[test]
    fn the_gap_follows_the_cost_of_the_hosts_that_are_busy() {
        let gap = |hosts, rate, message| Crowd::new().run(25, hosts, rate, (MICRO * message, MICRO));
        assert!((2_300..2_400).contains(&gap(72, 1200.0, 15)));
        assert!((4_700..4_800).contains(&gap(72, 1200.0, 30)));
        assert!(gap(3, 1200.0, 20) < 200 && gap(72, 100.0, 40) < 500);
    }

    #[test]
    fn a_group_is_crowded_only_with_many_hosts_and_a_long_gap() {
        for (hosts, message, is_crowded) in [(72, 30, true), (72, 15, false), (36, 60, false)] {
            let mut crowd = Crowd::new();
            crowd.run(25, hosts, 1200.0, (MICRO * message, MICRO));
            assert_eq!(crowd.pace.is_crowded(), is_crowded);
        }
    }

    #[test]
    fn overload_lengthens_the_gap_up_to_its_bound_and_it_shrinks_again() {
        let mut crowd = Crowd::new();
        let gaps =
            [1200.0, 4800.0, 9600.0, 1200.0].map(|rate| crowd.run(25, 72, rate, (10 * MICRO, 2 * MICRO)));
        assert!(gaps[0] < gaps[1] && gaps[2] == MAX_GAP.as_micros() && gaps[3] == gaps[0], "{gaps:?}");
    }

    #[test]
    fn the_bytes_of_long_messages_do_not_count_as_messages() {
        let mut sockets = SocketTime { writing: 24 * MICRO, ..SocketTime::default() };
        [40, 3, 9].into_iter().for_each(|micros| sockets.note_read(micros * MICRO));
        assert_eq!(sockets.of_messages(), 3 * (8 + 3) * MICRO);
    }

    #[test]
    fn one_stall_does_not_move_the_gap() {
        let (mut crowd, costs) = (Crowd::new(), (10 * MICRO, MICRO));
        let before = crowd.run(25, 72, 1200.0, costs);
        crowd.pace.woke(crowd.now, crowd.now + 50 * PERIOD);
        crowd.now += 50 * PERIOD;
        assert!((0..MEASURES).all(|_| crowd.run(1, 72, 1200.0, costs).abs_diff(before) < 10));
    }
}
