//! A host's one pace: when it seals, and when it speaks to the ledger. No I/O. Nothing here decides safety.
//!
//! What a write costs is mostly syncs, packets and wake-ups, and a batch costs as many of those as one write does. So a
//! busy host seals all its tenants' commits once a **period**, and an idle one at once. The batch then waits for
//! nothing: it takes one sync, one message to each mirror, and when it is durable one message to each witness.
//! Confirmations, and commits that were slower than their batch, go with the next such message.
//!
//! The period is the longer of the gap that the witnesses ask for and the time that a batch takes to become durable.
//! Both grow with the load, so more load means larger batches and never more messages.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A slower disk or mirror lengthens the period no further, so that its syncs overlap.
const LONGEST_OWN_PERIOD: Duration = Duration::from_millis(4);
/// A tick seals for the witnesses' gap, or for this long if that is shorter. What it has sealed must then be on its way, and
/// older writes anchored, before more is sealed.
const LEAST_SEALING: Duration = Duration::from_micros(250);
/// A batch that is not durable by now is forgotten. Its commits will go with other batches.
const FORGOTTEN_AFTER: Duration = Duration::from_millis(100);
/// The time to become durable is a mean over about this many batches.
const SMOOTHING: u32 = 16;

/// The commits that were sent to the holders together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Batch(u64);

struct Undurable {
    batch: Batch,
    sent: Instant,
    /// How many more of its commits must be durable before most are.
    missing: usize,
}

#[derive(Default)]
pub struct Tick {
    ticked: Option<Instant>,
    /// The last tick ran out of time, so the next waits only for the gap.
    is_cut_short: bool,
    spoke: Option<Instant>,
    gap: Duration,
    to_durable: Duration,
    /// The batch that is being filled, and its commits so far.
    open: Batch,
    commits: usize,
    /// Oldest first.
    undurable: VecDeque<Undurable>,
    /// A batch has become durable since the last message.
    has_news: bool,
}

impl Tick {
    /// Sets the gap that the witnesses ask for.
    pub fn set_gap(&mut self, gap: Duration) {
        self.gap = gap;
    }

    pub fn period(&self) -> Duration {
        self.gap.max(self.to_durable)
    }

    /// When the next tick may be, if not yet.
    pub fn paused_until(&self, now: Instant) -> Option<Instant> {
        let pause = if self.is_cut_short { self.gap } else { self.period() };
        self.ticked.map(|ticked| ticked + pause).filter(|&due| now < due)
    }

    /// For how long one tick may seal.
    pub fn sealing_time(&self) -> Duration {
        self.gap.max(LEAST_SEALING)
    }

    /// Says whether a tick has left tenants unsealed.
    pub fn sealed(&mut self, is_cut_short: bool) {
        self.is_cut_short = is_cut_short;
    }

    /// Adds a commit to the open batch.
    pub fn add_commit(&mut self) -> Batch {
        self.commits += 1;
        self.open
    }

    /// Closes the open batch, which starts a period. False if it is empty.
    pub fn close_batch(&mut self, began: Instant, now: Instant) -> bool {
        while self.undurable.pop_front_if(|oldest| now - oldest.sent > FORGOTTEN_AFTER).is_some() {}
        if self.commits == 0 {
            return false;
        }
        self.undurable.push_back(Undurable { batch: self.open, sent: now, missing: self.commits / 2 + 1 });
        (self.open, self.commits, self.ticked) = (Batch(self.open.0 + 1), 0, Some(began));
        true
    }

    /// One commit of `batch` is durable.
    pub fn durable(&mut self, batch: Batch, now: Instant) {
        let Ok(position) = self.undurable.binary_search_by_key(&batch, |it| it.batch) else { return };
        let undurable = &mut self.undurable[position];
        undurable.missing -= 1;
        if undurable.missing == 0 {
            let took = (now - undurable.sent).min(LONGEST_OWN_PERIOD);
            self.to_durable = (self.to_durable * (SMOOTHING - 1) + took) / SMOOTHING;
            self.undurable.drain(..=position);
            self.has_news = true;
        }
    }

    /// Whether to send the ledger what is ready. That is when most of a batch has become durable. It is also at a tick
    /// with no batch to wait for, or whose batches are so slow that a period has had no message.
    pub fn is_time_to_speak(&self, is_tick: bool, now: Instant) -> bool {
        let is_overdue = || self.spoke.is_none_or(|spoke| now - spoke > 2 * self.period());
        let is_stuck =
            self.undurable.front().is_some_and(|it| now - it.sent >= self.period() && is_overdue());
        self.has_news || is_tick && (self.undurable.is_empty() || is_stuck)
    }

    /// All that was ready has been sent, if anything was. A message that no batch has paid for starts a period.
    pub fn spoke(&mut self, has_sent: bool, now: Instant) {
        let is_for_batch = std::mem::take(&mut self.has_news);
        if has_sent {
            self.spoke = Some(now);
            if !is_for_batch {
                self.ticked = Some(now);
            }
        }
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn with_batch(commits: usize) -> (Tick, Batch, Instant) {
        let (mut tick, now) = (Tick::default(), Instant::now());
        tick.set_gap(3 * MS);
        assert_eq!(tick.paused_until(now), None);
        let batch = (0..commits).map(|_| tick.add_commit()).last().unwrap();
        assert!(tick.close_batch(now, now));
        (tick, batch, now)
    }

    #[test]
    fn a_batch_has_one_message_and_its_stragglers_go_with_the_next() {
        let (mut tick, batch, now) = with_batch(3);
        assert_eq!(tick.paused_until(now + MS), Some(now + 3 * MS));
        tick.durable(batch, now + MS);
        assert!(!tick.is_time_to_speak(false, now + MS));
        tick.durable(batch, now + MS);
        assert!(tick.is_time_to_speak(false, now + MS));
        tick.spoke(true, now + MS);
        tick.durable(batch, now + 2 * MS);
        assert!(!tick.is_time_to_speak(false, now + 2 * MS));
        assert_eq!(tick.paused_until(now + 3 * MS), None);
        assert!(!tick.close_batch(now + 3 * MS, now + 3 * MS));
        assert!(tick.is_time_to_speak(true, now + 3 * MS));
    }

    #[test]
    fn confirmations_wait_for_a_batch_but_not_for_a_stuck_one() {
        let (mut tick, _, now) = with_batch(1);
        assert!(!tick.is_time_to_speak(true, now));
        assert!(tick.is_time_to_speak(true, now + 3 * MS));
        tick.spoke(true, now + 3 * MS);
        assert_eq!(tick.paused_until(now + 4 * MS), Some(now + 6 * MS));
    }

    #[test]
    fn the_period_follows_the_holders_up_to_a_bound() {
        for (took, period) in [(MS, MS), (50 * MS, LONGEST_OWN_PERIOD)] {
            let (mut tick, mut now) = (Tick::default(), Instant::now());
            for _ in 0..200 {
                let batch = tick.add_commit();
                tick.close_batch(now, now);
                now += took;
                tick.durable(batch, now);
            }
            assert!(tick.period().abs_diff(period) < MS / 100);
            tick.add_commit();
            tick.close_batch(now, now);
            assert_eq!(tick.paused_until(now), Some(now + tick.period()));
            tick.sealed(true);
            assert_eq!(tick.paused_until(now), None, "what a tick has left does not wait for the holders");
        }
    }
}
